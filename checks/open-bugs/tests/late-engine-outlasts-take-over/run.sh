#!/bin/bash
# An engine that starts just after its live root was replaced may still run a command when the next attempt starts.
. "$(dirname "$0")/../lib.sh"
start_s3
export OFFSHOOT_TOKEN=the-token-of-a-test-orchestrator
bg "$OFFSHOOT" orchestrator --backend local --listen 127.0.0.1:0 --warm 0 --delay 3..3 > url 2> orchestrator.log; until_ '[ -s url ]'
cat > p.flow <<'P'
treatment main(trace: String) {
    sh('''while :; do echo $$ >> "$TRACE"; sleep 0.1; done''', env: { TRACE: trace }, freeze: false) on engine() | write("s3://test/out")
}
P
options=(-q --lease 16s --orchestrator "$(head -n 1 url)")
bg "$OFFSHOOT" run p.flow trace="$W/trace" --state s3://test/state --events events "${options[@]}" 2> first.log
until_ 'grep engine_requested events'
mkdir second; bg env -C second OFFSHOOT_SCRATCH="$W/second/scratch" "$OFFSHOOT" resume s3://test/state --events events "${options[@]}"
until_ '[ "$(sort -u trace | wc -l)" = 2 ]'; sleep 1
kill -INT $LAST; wait $LAST
turns=$(uniq trace | wc -l)
echo "expected one attempt to write, and then the other; they took $turns turns"; [ "$turns" = 2 ]
