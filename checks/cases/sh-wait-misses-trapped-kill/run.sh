#!/bin/bash
# `wait` excuses a job that its script has stopped, in a `trap` or `eval` or with a rarer form of `kill`.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {
    echo "treatment main() { sh('''$1 ''') }" > p.flow
    "$OFFSHOOT" run -q p.flow 2> said
}
try 'sleep 100 & trap "kill $!; wait" EXIT' || exit 2
status=0
for stop in 'trap "/bin/kill $!; wait" EXIT' 'trap "command kill $!; wait" EXIT' 'eval "/bin/kill $!"; wait' \
    'command -p kill $!; wait' '"/bin/kill" $!; wait' 'env A=1 kill $!; wait' 'command builtin kill $!; wait' \
    'echo $! > pid; xargs -a pid -- kill; wait'; do
    try "sleep 100 & $stop" || { echo "failed: $stop"; status=1; }
done
exit $status
