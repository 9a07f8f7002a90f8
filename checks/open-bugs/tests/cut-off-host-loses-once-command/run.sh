#!/bin/bash
# The only host gets no answer from the store for 35 s, and its replica does. Its root, which holds still, is given up though
# no other host could take the run. A `once` command that lay frozen on an engine is lost with it.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
URL=tls://127.0.0.1:7400; start_s3; start_pg; echo 0 > delay
bg python3 "$HERE/proxy.py" "${AWS_ENDPOINT_URL##*:}" 2> /dev/null; until_ '[ -s port ]'
bg "$OFFSHOOT" orchestrator --token-file keys/token --listen 127.0.0.1:7400 --warm 0 > orchestrator.log 2>&1
bg env AWS_ENDPOINT_URL="http://127.0.0.1:$(cat port)" \
    "$OFFSHOOT" host $URL --token-file keys/token --scratch "$W/host" --roots 2 --engines 2 > host.log 2>&1
serve $REPLICA --orchestrator $URL --orchestrator-token-file keys/token --roots-on-hosts
try() {  # NAME SECONDS
    echo "treatment main() { sh('''echo >> $W/$1.starts; until [ -e $W/$1.go ]; do sleep .2; done''', once: true) on engine() }" > p.flow
    id=$(submit p.flow); until_ "[ -e $1.starts ]"
    echo "$2" > delay; sleep "$2"; echo 0 > delay; touch "$1.go"; until_ "has_ended $id"
    got="$(status "$id"): $(message "$id")"; [[ $got == succeeded* ]]
}
try control 2 || { echo "the control, with an outage of 2 s: $got"; exit 99; }
try trial 35; verdict=$?
echo "expected the run to go on once the store was back; got $got"; [ $verdict = 0 ]
