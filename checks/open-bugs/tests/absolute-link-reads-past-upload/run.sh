#!/bin/bash
# An uploaded tree has a link to one of its own files by an absolute path, and the service is on the same machine. The user edits
# the tree while the run is queued. The run reads the edit through the link and the upload for the rest, with exit 0.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
bg "$O" serve --data d > /dev/null 2>&1; until_ "test -s d/token"; OFFSHOOT_SERVICE_TOKEN=$(cat d/token); export OFFSHOOT_SERVICE_TOKEN
echo 'treatment main() { concat(read("conf/prod"), read("conf/current")) | stdout() }' > p.flow
echo 'treatment main(go: String) { sh("until test -e $GO; do sleep .1; done", env: { GO: go }) }' > first.flow
mkdir -p project/conf; cd project || exit 2
try() {
    rm -f "$W/go"; echo uploaded > conf/prod; ln -sfn "$1" conf/current
    "$O" submit ../first.flow "go=$W/go" --group g > /dev/null || exit 2
    "$O" submit ../p.flow --upload conf --group g --wait > ../got 2> ../log & local client=$!
    until_ "grep -q following ../log || ! kill -0 $client"
    echo edited > conf/prod; touch "$W/go"; wait $client; rc=$?; got=$(xargs < ../got); rm ../log
}
try prod; [ "$rc $got" = "0 uploaded uploaded" ] || exit 2
try "$PWD/conf/prod"
echo "expected [uploaded uploaded] or a failure; got exit $rc and [$got]"; [ $rc != 0 ] || [ "$got" = "uploaded uploaded" ]
