#!/bin/bash
# A run in a folder of its own is given `out=../dist`. It succeeds, and its output counts as one outside its folder,
# which is to be left. But it lies in `runs/ID`, so no download has it, and retention deletes the only copy.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_SERVICE=http://127.0.0.1:7501
bg "$OFFSHOOT" serve --listen 127.0.0.1:7501 --keep-for 2s > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7501'
echo 'treatment main(out: String) { "built" | bytes() | write("{out}/app") }' > p.flow
echo 'treatment main() { "x" | bytes() | stdout() }' > last.flow
"$OFFSHOOT" submit p.flow out=control --upload p.flow --wait || exit 2
# A refusal, or a failure before anything is acknowledged, is sound too.
"$OFFSHOOT" submit p.flow out=../dist --upload p.flow --wait || exit 0
last=$("$OFFSHOOT" submit last.flow --upload last.flow) || exit 2; until_ "! \$OFFSHOOT status $last"; sleep 2
[ -n "$(find . -path '*/control/app')" ] || { echo "the control failed"; exit 2; }
kept=$(find . -path '*/dist/app')
echo "expected: dist/app, which nobody has downloaded, is still there; got: ${kept:-nothing}"; [ -n "$kept" ]
