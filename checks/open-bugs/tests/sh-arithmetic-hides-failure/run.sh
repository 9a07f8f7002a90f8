#!/bin/bash
# An assignment has a failing `$(...)`, and another inside `$((...))` or in its subscript. The script goes on, with exit 0.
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
try 'seq 3 > b; seq 4 > a; total=$(( $(wc -l < a) + $(wc -l < b) )); echo $total'; [ "$got" = "0 7" ] || exit 2
try 'seq 3 > b; both="$(wc -l < a) $(wc -l < b)"; echo $both'; [ "$got" = "1 " ] || exit 2
try 'declare -A sums; sums[a]=$(sha256sum a); echo "sum=${sums[a]}"'; [ "$got" = "1 " ] || exit 2
shown=0
try 'seq 3 > b; total=$(( $(wc -l < a) + $(wc -l < b) )); echo $total'; [ "$got" = "1 " ] || shown=1
try 'declare -A sums; sums[$(basename a)]=$(sha256sum a); echo "sum=${sums[a]}"'; [ "$got" = "1 " ] || shown=1
exit $shown
