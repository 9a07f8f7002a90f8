#!/bin/bash
# A store answers every request, but takes 0.4 leases over each. A command on the root is stopped until the store is quicker.
. "$(dirname "$0")/../lib.sh"
start_s3; echo 0 > delay
bg python3 "$HERE/proxy.py" "${AWS_ENDPOINT_URL##*:}" 2> /dev/null; until_ '[ -s port ]'
AWS_ENDPOINT_URL=http://127.0.0.1:$(cat port)
cat > p.flow <<'F'
treatment main(at: String) { sh('''echo >> "$AT.starts"; until [ -e "$AT.go" ]; do sleep .05; done''', env: { AT: at }) }
F
try() {  # NAME SECONDS_A_REQUEST
    bg "$OFFSHOOT" run -q p.flow at="$W/$1" --state "s3://test/$1" --lease 6s 2> said; until_ "[ -e $1.starts ]"
    echo "$2" > delay; sleep 15; echo 0 > delay; touch "$1.go"; wait $LAST || exit 99; starts=$(wc -l < "$1.starts")
}
try control .5; [ "$starts" = 1 ] || { echo "the control, with half a second, had $starts starts"; exit 99; }
try trial 2.4; echo "expected one start on a store that answers every request; got $starts"; [ "$starts" = 1 ]
