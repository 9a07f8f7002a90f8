#!/bin/bash
# The service is full. A run that has waited without a root gets the one spare place at its deadline, and an engine after all. The
# next such run then waits past its --deadline, for as long as the first one runs.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
flow() { echo "treatment main() { sh('''touch $W/$1; until [ -e $W/free ]; do sleep .2; done''') $2 }" > "$1.flow"; }
flow busy 'on engine()'; flow lucky 'on engine()'; flow long ''
# It asks only once the orchestrator has heard of the parked run in front of it.
echo 'treatment main() { if exec(["sleep", "3"]).status == 0 { exec(["true"]) on engine() } }' > second.flow
bg "$OFFSHOOT" orchestrator --backend local --token-file keys/token --listen 127.0.0.1:7400 --capacity 1 --warm 0 > log 2>&1
serve --concurrency 4 --orchestrator tls://127.0.0.1:7400 --orchestrator-token-file keys/token
ahead=$(for _ in 1 2 3; do submit busy.flow; done); until_ '[ -e busy ]'; sleep 1
first=$(submit lucky.flow --deadline 20s); second=$(submit second.flow --deadline 27s)
until_ '[ "$(status $second)" = running ]'; due=$((SECONDS + 30))
for _ in 1 2 3 4 5; do submit long.flow --priority 5 > /dev/null; done
if ! within 15 '[ "$(status $second)" = waiting ]'; then
    echo "the second run kept its root"; touch free; kill $PIDS; wait
    [ "${TRY:-1}" -lt 4 ] || exit 99
    TRY=$((${TRY:-1} + 1)) "$HERE/run.sh"; exit
fi
for other in $ahead; do submit --cancel "$other" > /dev/null; done
until_ '[ -e lucky ]'
[ "$(status "$first")" = running ] || exit 99
within $((due + 20 - SECONDS)) "has_ended $second"; verdict=$?
echo "expected no_engine at its deadline; got $(status "$second")"; touch free; exit $verdict
