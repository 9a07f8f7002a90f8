#!/bin/bash
# A cancelled command prints three lines and exits, well within its grace. Its root or its engine stands still for longer than that grace, though
# for far less than a lease. The log must have all three.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<END
treatment main() {
    sh('''
        last_words() { touch $W/stopping; until [ -e $W/go ]; do sleep .05; done; for n in 1 2 3; do echo "word \$n" >&2; sleep .2; done; exit; }
        trap last_words TERM; touch $W/began; while :; do sleep .1 || :; done
    ''') on engine()
}
END
try() {  # SECONDS_OF_PAUSE WHOSE
    rm -rf state began stopping go; bg "$OFFSHOOT" run -q p.flow --state state --lease 60s --grace 5s 2> said; root=$LAST
    until_ '[ -e began ]'; bg "$OFFSHOOT" cancel state; until_ '[ -e stopping ]'
    paused=$root; [ $2 = root ] || paused=$(pgrep -f 'offshoot.* engine') || exit 99
    kill -STOP $paused; touch go; sleep $1; kill -CONT $paused; wait $root
    got=$("$OFFSHOOT" logs state | grep -c '^word'); [ "$got" = 3 ]
}
try 2 root || { echo "the control, with a pause within the grace, logged $got lines"; exit 99; }
for who in root engine; do try 8 $who || { echo "expected 3 lines after a pause of the $who; got $got"; exit 1; }; done
