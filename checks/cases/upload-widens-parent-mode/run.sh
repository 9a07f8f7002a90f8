#!/bin/bash
# A read-only folder above an upload is writable at the service, so `submit` gives another result than `run`, with exit 0.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { sh("stat -c %a tree", files: read_files("*/src/**")) | stdout() }' > p.flow
submit() { "$OFFSHOOT" submit p.flow --upload tree/src --wait 2> said; }
mkdir -p tree/src; touch tree/src/a; chmod 555 tree; [ "$(submit)" = 555 ] || exit 2
chmod 755 tree; mkdir tree/doc; chmod 555 tree; [ "$("$OFFSHOOT" run -q p.flow)" = 555 ] || exit 2
got=$(submit) || exit 2
echo "expected 555; got $got"; [ "$got" = 555 ]
