#!/bin/bash
# `resume` refuses a sound run of e4f34fd, in which two callers shared an `each` with `keep_going` that had no items.
. "$(dirname "$0")/../lib.sh"
# The upgrade check builds it.
: "${OLD_OFFSHOOT:=$here/../../target/released-e4f34fd/target/debug/offshoot}"; [ -x "$OLD_OFFSHOOT" ] || exit 99
attempt() {
    rm -rf st go one two; cat > p.flow <<P
treatment f() -> Stream<Byte> {
    let t = range(0) | each(i => { let s = exec(["sh", "-c", "echo a"]).stdout; (a: s, b: s | xor(3), c: s) }, keep_going: true)
    concat(t.a, t.c)
}
treatment main() {
    f() | write("one")
    $1 | write("two")
    exec(["sh", "-c", "sleep .5; test -e $W/go"])
}
P
    "$OLD_OFFSHOOT" run p.flow -q --state st --lease 1s 2> /dev/null; [ $? = 1 ] || exit 99
    touch go; "$OFFSHOOT" resume st -q --timeout 60s 2> err
}
attempt 'f()' || exit 99
attempt 'range(1) | each(_ => f(), keep_going: true)' || { echo "expected exit 0; got $(head -1 err)"; exit 1; }
