#!/bin/bash
# A new token could be read in a folder that commands need. So an agent that runs as root refuses a token file there, and both
# forms that it advises work. With --isolate it refuses one that sandboxes see. Needs root.
. "$(dirname "$0")/../lib.sh"
url=tls://127.0.0.1:7400; (umask 077; mkdir keys linked; echo 0123456789abcdef0123 | tee token > keys/token; ln -s ../token linked/token)
bg "$OFFSHOOT" orchestrator --token-file token --listen 127.0.0.1:7400 --warm 0 > log 2>&1
bg "$OFFSHOOT" host $url --token-file keys/token --name own --scratch own > own.log 2>&1; until_ 'grep joined own.log'
bg sh -c 'exec "$@" < token' - "$OFFSHOOT" host $url --token-file - --name input --scratch input > input.log 2>&1; until_ 'grep joined input.log'
mkdir -p shown/keys; cp token shown/keys; ln -s shown way
for file in shown/keys/token way/keys/token; do
    timeout 20 "$OFFSHOOT" host $url --token-file $file --scratch host --isolate --expose "$W/shown" 2> said
    [ $? = 2 ] && grep -q 'sandboxes see' said || { echo "expected an isolating host to refuse $file; got: $(xargs < said)"; exit 1; }
done
touch keys/settings
for file in keys/token token linked/token; do
    timeout 20 "$OFFSHOOT" host $url --token-file $file --scratch host 2> said
    [ $? = 2 ] && grep -q 'shares its folder' said || { echo "expected a refusal of $file; got: $(xargs < said)"; exit 1; }
done
