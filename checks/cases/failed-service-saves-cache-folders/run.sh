#!/bin/bash
# A service fails halfway through writing its data in one of the `cache_folders` as it is stopped, and ends with status 1. The
# torn file is saved, and the next run gives a wrong result from it with exit 0. In `keep` the same file fails the step.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
second_run() {
    rm -rf .offshoot
    cat > p.flow <<FLOW
treatment main() {
    sh("wc -l < data/rows", cache_folders: ["data"], services: (db: (
        run: '''mkdir -p data; [ -e data/rows ] || seq 100 > data/rows; trap '$1' TERM; touch up; sleep 99 & wait''',
        ready: "test -e up",
    ))) | stdout()
}
FLOW
    "$OFFSHOOT" run -q p.flow --grace 2s > /dev/null
    got=$("$OFFSHOOT" run -q p.flow --grace 2s); rc=$?
}
second_run 'seq 100 > data/rows; exit 0'; [ "$got" = 100 ] || exit 2
second_run 'seq 50 > data/rows; sleep 99'; [ "$got" = 100 ] || exit 2
second_run 'seq 50 > data/rows; exit 1'
echo "expected 100 rows, or a failure; got $got and exit $rc"
[ $rc != 0 ] || [ "$got" = 100 ]
