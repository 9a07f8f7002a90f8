#!/bin/bash
# In a named pool whose slots are held by `live` or unchecked commands, the items of an `each` that reads them never start, so the run hangs.
. "$(dirname "$0")/../lib.sh"
attempt() {
    mkdir $1; cd $1
    cat > p.flow <<P
treatment main() {
    let p = pool(size: 1)
    let feed = sh("while [ ! -e $PWD/seen ]; do echo a; sleep .1; done", live: true) on p
    feed | $2 | append("out")
}
P
    "$OFFSHOOT" run p.flow -q --lease 2s --timeout 20s 2> log; echo $? > rc
}
attempt direct "sh(\"touch $W/direct/seen; cat\", live: true) on p" &
attempt items "chunks(4) | each(c => (c.data | sh(\"touch $W/items/seen; cat\") on p).stdout)" &
attempt apart "chunks(4) | each(c => (c.data | sh(\"touch $W/apart/seen; cat\") on engine()).stdout)" &
wait; [ $(cat direct/rc) = 0 ] && [ $(cat apart/rc) = 0 ] || exit 99
echo "expected exit 0; got $(cat items/rc): $(head -1 items/log)"; [ $(cat items/rc) = 0 ] || exit 1
