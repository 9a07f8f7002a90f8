#!/bin/bash
# What a sandboxed command has sent arrives, though the command exits long before its receiver has taken it all.
. "$(dirname "$0")/../lib.sh"
unset http_proxy HTTP_PROXY
ip address add 10.77.0.1/32 dev lo || exit 99
cat > receiver.py <<'END'
import socket, time
server = socket.create_server(("10.77.0.1", 9000))
print("ready", flush=True)
peer, count = server.accept()[0], 0
while data := peer.recv(65536):
    count += len(data)
    time.sleep(len(data) / 12.5e6)
print("received", count)
END
bg python3 receiver.py > receiver.log
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb; (umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
bg "$OFFSHOOT" serve --data data --token-file tokens --listen 127.0.0.1:7002 --isolate > serve.log 2>&1
until_ 'grep ready receiver.log && curl -s 127.0.0.1:7002'
echo 'treatment main() { sh("head -c 20000000 /dev/zero > /dev/tcp/10.77.0.1/9000") }' > p.flow
"$OFFSHOOT" submit --service http://127.0.0.1:7002 p.flow --wait || exit 99
until_ 'grep received receiver.log'; tail -n 1 receiver.log; grep -q 'received 20000000' receiver.log
