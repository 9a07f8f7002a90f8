#!/bin/bash
# An orchestrator is killed just as it has made an engine's folder. Its successor leaves that folder. Needs strace, which only
# slows the making of folders.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 250); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_TOKEN=0123456789abcdef0123
cat > p.flow <<'F'
treatment main() { sh("true") on engine() }
F
mkdir engines
start() {
    bg "$@" "$OFFSHOOT" orchestrator --backend local --listen 127.0.0.1:7400 --warm 0 --scratch "$W/engines" > log 2>&1
    orchestrator=$LAST; until_ 'grep tls:// log'
}
try() { # The slow call, and how deep in the scratch folder something must be before the kill.
    start strace -D -f -o trace -e trace=$1 -e inject=$1:delay_exit=1s
    bg "$OFFSHOOT" run -q p.flow --orchestrator tls://127.0.0.1:7400 2> said
    until_ "find engines -mindepth $2 | grep ."; { kill -9 $orchestrator $LAST; wait $orchestrator $LAST; } 2> /dev/null
    find engines -exec touch -d '1 hour ago' {} + # A young folder may be that of a launch under way.
    start; sleep 2; left=$(ls engines); kill $orchestrator; wait $orchestrator
}
try flock 2; [ -z "$left" ] || { echo "control, killed a little later: $left stays"; exit 2; }
try /^mkdir 1; echo "expected no folder; got '$left'"; [ -z "$left" ]
