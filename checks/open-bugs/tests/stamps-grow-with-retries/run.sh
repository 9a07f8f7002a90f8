#!/bin/bash
# Each retry of an item that had printed makes all later checkpoints of its `each` larger, which shows in the journal.
. "$(dirname "$0")/../lib.sh"
# Each item does $1 and fails, and then prints the journal's size. Gives how much more a late item adds than an early one.
growth() {
    mkdir "$1"; cat > "$1/p.flow" <<P
treatment main() {
    range(25) | each(n => sh('''
        if mkdir "$W/$1/\$N" 2> /dev/null; then $1; sleep .1; exit 1; fi
        stat -c %s $W/$1/state/journal''', env: { N: n }, retries: 1), width: 1) | write("$1/sizes")
}
P
    "$OFFSHOOT" run -q "$1/p.flow" --state "$1/state" --timeout 200s || return
    awk 'NR > 2 { print $1 - last } { last = $1 }' "$1/sizes" > "$1/added"
    echo $(($(tail -n 5 "$1/added" | median) - $(head -n 5 "$1/added" | median)))
}
median() { sort -n | sed -n 3p; }
silent=$(growth true) && [ "$silent" -lt 60 ] || { echo "the control, whose items fail before they print, failed"; exit 99; }
printing=$(growth echo) || exit 99
echo "expected a late item to add as little to the journal as an early one; it added $printing bytes more"
[ "$printing" -lt 60 ]
