#!/bin/bash
# An install has finished, and its engine is cut off. A retry there starts the install again, and the run is cancelled before the
# lease ends. `--reuse` takes the first result, and succeeds with the install half done. Needs nft, and a network of its own.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
[ "$(ip -o link | grep -c 'state UP')" = 0 ] || { echo "this needs a network of its own"; exit 2; }
cat > p.flow <<'F'
treatment main(at: String) {
    {
        sh('''echo half > "$AT/installed"; while [ -e "$AT/slow" ]; do sleep .1; done; echo whole > "$AT/installed"; seq 10000''',
            files: bytes("v1") | file("package"), env: { AT: at }, repeatable: true)
        | sh("cat > /dev/null; head -c 40M /dev/zero", repeatable: true)
        | sh('''cat > /dev/null; until [ -e "$AT/go" ]; do [ ! -e "$AT/slow" ] || exit 1; sleep .1; done; cat "$AT/installed"''',
            env: { AT: at }, retries: 1)
    } on engine() | write("out")
}
F
try() {
    rm -rf first second go slow installed events
    bg "$OFFSHOOT" run -q p.flow at="$W" --state first --events events --grace 1s --memory 64MiB --spool 16MiB --lease 15s 2> log
    until_ 'grep command_finished events'; sleep 2; engine=$(grep -m1 engine_started events | jq .pid)
    ports=$(ss -Htanp | awk "/pid=$LAST,/"' { sub(".*:", "", $4); print $4 }' | sort -u | paste -sd ,)
    [ $1 = heard ] || nft "add table inet cut; add chain inet cut c { type filter hook input priority 0; };
        add rule inet cut c tcp dport { $ports } drop" || exit 2
    touch slow; until_ 'grep half installed'; sleep 1; kill $LAST; wait $LAST
    kill -9 "$engine" 2> /dev/null
    [ $1 = heard ] || nft delete table inet cut
    sleep 1; rm slow; touch go; timeout 20 "$OFFSHOOT" run -q p.flow at="$W" --state second --reuse first; got="exit $?, $(cat out)"
}
try heard; [ "$got" = "exit 0, whole" ] || { echo "control, with no cut: $got"; exit 2; }
try cut; echo "expected the install to run again (exit 0, whole); got: $got"; [ "$got" = "exit 0, whole" ]
