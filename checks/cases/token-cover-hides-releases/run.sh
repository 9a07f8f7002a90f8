#!/bin/bash
# An agent that runs as root has its token and its new --releases folder in one folder. It must say so, and not cover that folder.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_TOKEN=0123456789abcdef0123
bg "$OFFSHOOT" orchestrator --listen 127.0.0.1:7400 --warm 0 > log 2>&1
joins() {
    (umask 077; mkdir "$1"; echo $OFFSHOOT_TOKEN > "$1/token")
    bg env -u OFFSHOOT_TOKEN "$OFFSHOOT" host tls://127.0.0.1:7400 --name "$1" --token-file "$W/$1/token" --scratch "$W/scratch-$1" \
        --releases "$W/$2" > said 2>&1
    until_ "grep joined log | grep $1 || ! kill -0 $LAST"; grep joined log | grep -q "$1"
}
joins first elsewhere || { cat said; exit 2; }
! joins second second/releases && grep -q 'shares its folder' said && exit 0
echo "expected a refusal that names the folder; got: $(cat said)"; exit 1
