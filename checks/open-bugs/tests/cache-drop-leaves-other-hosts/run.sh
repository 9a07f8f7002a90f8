#!/bin/bash
# After `cache drop`, other hosts keep their copies of the dropped content until their own limits remove them.
. "$(dirname "$0")/../lib.sh"
word=made-up-$SRANDOM
echo "treatment main() { sh('''mkdir target; echo \"\$WORD\" > target/settings''', cache_folders: [\"target\"]) }" > p.flow
try() {
    WORD=$word OFFSHOOT_PASS_ENV=WORD "$OFFSHOOT" run -q p.flow --cache cache --scratch "$1" || exit 99
    "$OFFSHOOT" cache drop --all --cache cache > /dev/null || exit 99
    left=$(grep -rls $word "$W" | wc -l)
}
try scratch; [ "$left" = 0 ] || { echo "control, on this machine: $left copies"; exit 99; }
try other-host
echo "expected no copy after the drop; got $left"
[ "$left" = 0 ]
