#!/bin/bash
# A `once` command pays the first invoice of a list that is still coming, prints a receipt and exits with 0. The run is cancelled
# later. The receipt is thrown away, and `resume` can go on only by paying again.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); root=; trap '[ -z "$root" ] || kill $root; wait; cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {  # folder, the steps between the list and the payment
    mkdir "$W/$1"; cd "$W/$1" || exit 2
    cat > p.flow <<END
treatment main() {
    let invoices = sh('''seq 1000; until [ -e $PWD/go ]; do sleep .2; done; echo 1001''', repeatable: true)
    invoices | $2 | sh('''read -r n; echo "receipt \$n"; echo "\$n" >> $PWD/paid''', once: true) | write("receipt")
}
END
    "$OFFSHOOT" run -q p.flow --state state 2> said & root=$!
    for _ in $(seq 100); do [ -e paid ] && break; sleep .1; done
    [ -e paid ] || { cat said; exit 2; }
    sleep 3; timeout 15 "$OFFSHOOT" cancel state > /dev/null 2>&1 || exit 2
    wait $root; root=
    touch go; timeout 15 "$OFFSHOOT" resume -q state < /dev/null && grep -qx 'receipt 1' receipt && [ "$(cat paid)" = 1 ]
}
try control 'lines() | unlines()' || exit 2
try fallible 'parse_json<Int>() | to_json()' || exit 1
