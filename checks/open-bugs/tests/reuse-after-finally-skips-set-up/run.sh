#!/bin/bash
# `--reuse` takes a set-up command that has an input from the earlier run, though that run's `finally` has undone it, so the test that is `after:` it fails.
. "$(dirname "$0")/../lib.sh"
attempt() { # the program's `finally`
    rm -rf first cluster mended; cat > p.flow <<P
treatment main() {
    let created = bytes("manifest") | sh('''cat > $W/cluster''')
    sh('''test -e $W/cluster && test -e $W/mended''', after: [created])
}
$1
P
    "$OFFSHOOT" run -q p.flow --state first 2> log; [ $? = 1 ] || exit 99
    touch mended; "$OFFSHOOT" run -q p.flow --reuse first 2> log
}
attempt '' || exit 99
attempt "treatment finally() { sh('''rm -f $W/cluster''') }" || { echo "expected a success; the set-up wasn't run again"; exit 1; }
