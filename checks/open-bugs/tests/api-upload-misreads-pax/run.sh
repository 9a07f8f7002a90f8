#!/bin/bash
# An archive from GNU tar with a global pax header is sent to `POST /v1/uploads`. The run finds a folder `tmp` that was never
# packed, and succeeds.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
bg "$O" serve --data d > /dev/null 2>&1; until_ "test -s d/token"; OFFSHOOT_SERVICE_TOKEN=$(cat d/token); export OFFSHOOT_SERVICE_TOKEN
api() { curl -sf -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "http://127.0.0.1:7410/v1/$1" "${@:2}"; }
id_of() { python3 -c 'import json, sys; print(json.load(sys.stdin)["id"])' 2> /dev/null; }
until_ 'api about'
program='treatment main() { read_files(\"**\") | map(f => \"{f.path}:{f.size}\") | unlines() | stdout() }'
# Prints what the run found, or `refused`.
try() {
    part=$(api uploads --data-binary @- | id_of) || exit 2
    run=$(api runs --json "{\"program\": \"p.flow\", \"files\": {\"p.flow\": \"$program\"}, \"upload\": [\"$part\"]}" | id_of)
    found=$(api "runs/$run/stdout?follow=true" | xargs)
    if api "runs/$run" | grep -q '"status":"succeeded"'; then echo "$found"; else echo refused; fi
}
mkdir -p u/s; cd u || exit 2; echo y > s/x; [ "$(tar -c --format=pax s | try)" = s/x:2 ] || exit 2
got=$(tar -c --format=pax --pax-option=comment=hi s | try); echo "expected [s/x:2]; got [$got]"; [ "$got" = s/x:2 ]
