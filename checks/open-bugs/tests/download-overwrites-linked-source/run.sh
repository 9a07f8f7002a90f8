#!/bin/bash
# A download overwrites a source that was uploaded by the absolute path of a link to it, with exit 0.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
bg "$O" serve --data d > /dev/null 2>&1; until_ "test -s d/token"; OFFSHOOT_SERVICE_TOKEN=$(cat d/token); export OFFSHOOT_SERVICE_TOKEN
echo 'treatment main() { read("latest") | sh("tr a-z A-Z") | write("take2") }' > p.flow
mkdir project; cd project || exit 2; echo source > take2; ln -s take2 latest
"$O" run -q ../p.flow 2> /dev/null && exit 2
"$O" submit ../p.flow --upload latest --download . 2>&1 | grep -q "the same file as" || exit 2
[ "$(cat take2)" = source ] || exit 2
"$O" submit ../p.flow --upload "$PWD/latest" --download . 2> /dev/null
echo "exit $?, and the source holds: $(cat take2)"; [ "$(cat take2)" = source ]
