#!/bin/bash
# A producer gives more than `--spool`, and the items that are cut from it wait for their sinks. With `check: false` the run ends
# as `over_limit`, and without it succeeds.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 250); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
try() {
    cat > p.flow <<F
treatment main() {
    sh("head -c 100M /dev/urandom", check: $1) | chunks(1MiB) | enumerate()
        | each(it => { let written = it.item.data | write("parts/{it.index}"); [written] }, width: 2)
        | to_json() | write("out")
}
F
    rm -rf parts; timeout 25 "$OFFSHOOT" run -q p.flow --spool 32MiB --memory 64MiB --lease 3s; rc=$?
}
try true; [ $rc = 0 ] || { echo "control, with a checked producer: exit $rc"; exit 2; }
try false; echo "expected exit 0; got $rc"
case $rc in 0) exit 0 ;; 5) exit 1 ;; *) exit 2 ;; esac
