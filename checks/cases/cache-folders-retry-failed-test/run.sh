#!/bin/bash
# A command tests and then packs into one of its `cache_folders`, which a wildcard of `keep` matches. When the test fails, the
# command is run again although it has no `retries`, so a flaky failure gives a green run.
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
    steps((
        test: '''echo >> $W/starts; if [ -e $W/flake ]; then rm $W/flake; exit 1; fi''',
        pack: '''mkdir -p target; echo app > target/app.jar''',
    ), cache_folders: ["target"], keep: ["$1"]).files | write_files("out")
}
FLOW
    "$OFFSHOOT" run -q p.flow || exit 2
    rm starts; touch flake
    "$OFFSHOOT" run -q p.flow 2>/dev/null; rc=$?
    echo "keep $1: exit $rc after $(wc -l < starts) starts"
}
second_run target/app.jar; [ $rc = 1 ] || exit 2
second_run 'target/*.jar'; [ $rc = 1 ]
