#!/bin/bash
# A run that waits for an approval is cancelled while another has the hosts' only root, for longer than its --deadline. Its
# `finally` is never run.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
URL=tls://127.0.0.1:7400; start_s3; start_pg
cat > p.flow <<'F'
treatment main(at: String) { exec(["true"], after: [approval("production")]) }
treatment finally(at: String) { exec(["touch", at]) }
F
echo "treatment main() { sh('''touch $W/busy; until [ -e $W/free ]; do sleep .1; done''') }" > busy.flow
bg "$OFFSHOOT" orchestrator --token-file keys/token --listen 127.0.0.1:7400 > orchestrator.log 2>&1
bg "$OFFSHOOT" host $URL --token-file keys/token --scratch "$W/host" --roots 1 > host.log 2>&1
serve $REPLICA --orchestrator $URL --orchestrator-token-file keys/token --roots-on-hosts --concurrency 1
try() {  # NAME SECONDS_OF_THE_OTHER_RUN
    rm -f busy free; id=$(submit p.flow at="$W/$1" --deadline 10s --lease 3s); until_ '[ "$(status $id)" = waiting ]'
    submit busy.flow > /dev/null; until_ '[ -e busy ]'; submit --cancel "$id" > /dev/null
    within "$2" "has_ended $id"; touch free; until_ "has_ended $id"; [ -e "$1" ]
}
try short 0 || { echo "the control: $(message "$id")"; exit 99; }
try long 20 || { echo "expected its \`finally\` to run; got $(status "$id"): $(message "$id")"; exit 1; }
