#!/bin/bash
# A host whose agent is frozen vanishes from the list, while a run's engine goes on there.
. "$(dirname "$0")/../lib.sh"
. "$HERE/views.sh"
start() { echo "treatment main() { $1 }" > p.flow; submit p.flow --lease 120s; }
(umask 077; mkdir keys; echo 0123456789abcdef0123456789abcdef > keys/token)
bg "$OFFSHOOT" orchestrator --listen 127.0.0.1:7400 --token-file keys/token --warm 0 > orchestrator.log 2>&1; orchestrator=$LAST
until_ 'grep 7400 orchestrator.log'; url=$(grep -om1 '[a-z]*://[0-9.:]*' orchestrator.log)
bg "$OFFSHOOT" host "$url" --token-file keys/token --engines 1 > host.log 2>&1; host=$LAST
serve --orchestrator "$url" --orchestrator-token-file keys/token
start "sh(\"touch $W/began; sleep 300\") on engine()"; until_ '[ -e began ]'
until_ "api hosts | pick '.hosts[0].runs[0]'"; kill -STOP $host
eventually "api hosts | pick '.hosts == [] and .trouble == null'" || exit 0
echo "expected the host to stay listed; got $(api hosts), with the run $(api "runs/$id" | pick .status)"; exit 1
