#!/bin/bash
# A root is killed, and its run is resumed to success with another scratch folder. Two files stay in the old one.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 250); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
cat > p.flow <<'F'
treatment main(at: String) {
    sh('''seq 500000; touch "$AT/began"; until [ -e "$AT/go" ]; do sleep .1; done''', env: { AT: at }) on engine() | write("out")
}
F
try() {
    rm -rf began go state; export OFFSHOOT_SCRATCH=$W/old
    bg "$OFFSHOOT" run -q p.flow at="$W" --state state --lease 3s 2> said; until_ 'test -e began'
    { kill -9 $LAST; wait $LAST; } 2> /dev/null; sleep 5
    touch go; OFFSHOOT_SCRATCH=$W/$1 timeout 20 "$OFFSHOOT" resume -q state || exit 2; left=$(find old -type f 2> /dev/null | wc -l)
}
try old; [ $left = 0 ] || { echo "control, with the same scratch folder: $left files"; exit 2; }
try new; echo "expected no file in the old scratch folder; got $left"; [ $left = 0 ]
