#!/bin/bash
# A caught failure ends a stream early, and a `once` command starts before the check that the rest would have come from.
. "$(dirname "$0")/../lib.sh"
deploys() {  # the command before the tests' output
    rm -f deployed; cat > p.flow <<P
treatment main() {
    let tests = sh('''for _ in \$(seq 100); do [ -e $W/deployed ] || sleep .1; done; false''')
    let notes = try { concat(exec(["$1"]).stdout, tests.stdout) }
    if notes.ok {}
    exec(["touch", "$W/deployed"], files: notes.value | file("notes"), once: true)
}
P
    "$OFFSHOOT" run -q p.flow 2> log
    grep -Eq 'ended with status 1|could start while' log || exit 99
    [ -e deployed ]
}
! deploys true || exit 99
! deploys false || { echo "expected a refusal, or no deployment; it deployed, and then the tests failed"; exit 1; }
