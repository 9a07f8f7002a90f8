#!/bin/bash
# On a disk with no extended attributes, two runs that begin to `append` to one new file together can both exit with 0, and the bytes of one are gone.
. "$(dirname "$0")/../lib.sh"
echo 'treatment main(text: String) { bytes(text) | append("log") }' > p.flow
# The first run's renames are slow, as on a busy network disk. The second runs meanwhile.
try() {
    mkdir $1 $1.disk; bindfs ${2-} $1.disk $1 || exit 99; cd $1
    bg strace -f -o ../$1.trace -e trace=rename,renameat,renameat2 -e inject=rename,renameat,renameat2:delay_enter=3s \
        "$OFFSHOOT" run -q ../p.flow text=one --state ../$1.a 2> ../said
    until_ "grep 'rename.*/log\"' ../$1.trace || [ -e ../$1.a/outcome.json ]"
    "$OFFSHOOT" run -q ../p.flow text=two --state ../$1.b 2>> ../said; second=$?
    wait $LAST; got="exits $? and $second"; left=$(cat log); cd ..; umount -l $1
}
try control; [ "$got" != "exits 0 and 0" ] || { echo "control, with extended attributes: $got"; exit 99; }
try bare --xattr-none
echo "expected at least one run to fail; got $got, leaving '$left'"; [ "$got" != "exits 0 and 0" ]
