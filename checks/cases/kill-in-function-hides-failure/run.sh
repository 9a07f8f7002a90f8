#!/bin/bash
# A `kill` in a function that is never called mustn't hide the failure of a `<(...)`.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {  # the rest of the substitution, and of the script
    echo "treatment main() { sh('''tool() { echo ok; $1; }; read x < <(tool); pid=\$!; $2 ''') }" > p.flow
    "$OFFSHOOT" run -q p.flow 2> said
}
fails() { ! try 'sleep .4; return 3' "$1" && grep -q 'status 3' said; }
fails 'true' || exit 2
try 'sleep .4' 'stop() { kill $pid; }' || exit 2
fails 'stop() { kill $pid; }; [ $x = ok ] || stop' || exit 1
fails 'function stop { kill $pid; }; [ $x = ok ] || stop' || exit 1
