#!/bin/bash
# With `--backend command`, a released machine that has ended, and is no longer listed, keeps its place for its run's whole
# `--grace`. Another run waits for that place, and fails at its deadline.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
echo 'treatment main() { sh("true") on engine() }' > p.flow
trial() {  # GRACE
    mkdir "$W/$1"; cd "$W/$1"; orchestrator --backend command --program "$HERE/cloud.sh" --list-every 1s --capacity 1 --warm 0
    run first ../p.flow --grace "$1"; wait $LAST || exit 99
    run second ../p.flow --deadline 50s; wait $LAST; got="exit $?"; end $ORCHESTRATOR
}
trial 1s; [ "$got" = "exit 0" ] || { echo "the control failed: $got"; exit 99; }
trial 5m
echo "expected: exit 0; got: $got $(head -1 second.err)"
[ "$got" = "exit 0" ]
