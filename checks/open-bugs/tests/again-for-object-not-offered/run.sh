#!/bin/bash
# `resume` stops for `--again OBJECT`, but its last event doesn't list that in `again`, which is what the page offers.
. "$(dirname "$0")/../lib.sh"
start_s3; bg python3 "$HERE/gate.py" "${AWS_ENDPOINT_URL##*:}" 2> gate.log
export AWS_ENDPOINT_URL=http://127.0.0.1:9900; until_ 's3 GET test -f'
echo 'treatment main() { bytes("order") | write("s3://test/out") }' > p.flow
touch hold drop; bg "$OFFSHOOT" run -q p.flow --state state; until_ '[ -s held ]'; kill -9 $LAST; wait $LAST 2> /dev/null; rm hold
s3 DELETE "$(cat held)"; timeout 100 "$OFFSHOOT" resume state --events events 2> log
grep -q "^error.*--again 's3://test/out'" log || { echo "it didn't ask: $(cat log)"; exit 99; }
grep -q '"again":' events || { echo "expected the object in the again of run_finished; there is none"; exit 1; }
