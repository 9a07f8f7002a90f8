#!/bin/bash
# A `once` command shares the only engine with its producer, which waits for the command's effect. The command waits for the producer's end.
. "$(dirname "$0")/../lib.sh"
try() {
    cat > p.flow <<F
treatment main() {
    let few = pool(size: 1, slots: 2)
    let rows = sh('''echo first; until [ -e $W/seen$1 ]; do sleep .1; done; echo last''', repeatable: true) on few
    rows | sh('''read line; touch $W/seen$1; cat''', once: true, beside: [rows]) on few | write("out")
}
F
    "$OFFSHOOT" run -q p.flow --capacity $1 --timeout 30s 2> log; rc=$?
}
try 2; [ $rc = 0 ] || { cat log; echo "control, with two places: exit $rc"; exit 99; }
try 1; echo "expected exit 0, since both have their place; got exit $rc: $(head -n 1 log)"; [ $rc = 0 ]
