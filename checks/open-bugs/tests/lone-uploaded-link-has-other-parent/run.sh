#!/bin/bash
# `--upload LINK` without its target sends a folder, so `LINK/../f` reads another file than in `run`, with exit 0.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
bg "$O" serve --data d > /dev/null 2>&1; until_ "test -s d/token"; OFFSHOOT_SERVICE_TOKEN=$(cat d/token); export OFFSHOOT_SERVICE_TOKEN
echo 'treatment main(source: String) { read("{source}/../config") | stdout() }' > p.flow
mkdir -p project/apps/v2; cd project || exit 2; ln -s apps/v2 current; echo right > apps/config; echo wrong > config
[ "$("$O" run -q ../p.flow source=current)" = right ] || exit 2
[ "$("$O" submit ../p.flow source=current --upload . --wait 2> /dev/null)" = right ] || exit 2
got=$("$O" submit ../p.flow source=current --upload apps/config --upload config --upload current --wait 2> /dev/null) || exit 0
echo "exit 0, and read: $got"; [ "$got" = right ]
