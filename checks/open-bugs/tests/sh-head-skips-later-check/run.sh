#!/bin/bash
# A stage prints a log and then checks it. If the log is long, `head` ends the stage before its check, and the script succeeds.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
try() {  # a script
    printf "treatment main() {\n    sh('''%s\n''') | write(\"out\")\n}\n" "$1" > p.flow
    rm -f out; timeout 30 "$OFFSHOOT" run -q p.flow 2> /dev/null
    got="$? $(cat out 2> /dev/null)"; echo "$1: exit and output: $got"
}
try 'seq 200000 > log; { cat log; grep -q PASS log; } | head -1 >&2; echo passed'; [ "$got" = "1 " ] || exit 2
shown=0
for check in 'grep --quiet PASS log' 'grep PASS log > /dev/null'; do
    try "seq 3 > log; { cat log; $check; } | head -1 >&2; echo passed"; [ "$got" = "1 " ] || exit 2
    try "seq 200000 > log; { cat log; $check; } | head -1 >&2; echo passed"; [ "$got" = "1 " ] || shown=1
done
exit $shown
