#!/bin/bash
# A script stops its own job with a form of `kill` or `pkill` that isn't noticed, and its `wait` fails.
set -u
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null; wait; cd /; rm -rf "$W"' EXIT
try() {
    echo "treatment main() { sh('''sleep 100 & echo \$! > pid; $1; wait''') }" > p.flow
    "$OFFSHOOT" run -q p.flow 2> /dev/null
}
try 'pkill -F pid' || exit 2
status=0
for stop in 'pkill -e -F pid' 'pkill -F pid -9' 'xargs -a pid kill' 'command kill $!' '/bin/kill $!'; do
    try "$stop" || { echo "failed after: $stop"; status=1; }
done
exit $status
