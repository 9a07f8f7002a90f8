#!/bin/bash
# A script stops its own job with a form of `kill` that goes unnoticed, and its `wait` fails.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {
    echo "treatment main() { sh('''$1 ''') }" > p.flow
    "$OFFSHOOT" run -q p.flow
}
try 'sleep 30 & /bin/kill $!; wait' || exit 2
try 'sleep 30 & K=/bin/kill; $K $!; wait' || exit 1
try 'sleep 30 & env -u A kill $!; wait' || exit 1
