#!/bin/bash
# The producer of `stdin()` is killed just before the root. `resume` with no input must not take the part for the whole unasked.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(at: String) {
    stdin() | sh('''wc -l; touch "$AT/fed"; until [ -e "$AT/go" ]; do sleep .1; done''', env: { AT: at }) | write("out")
}
F
try() {
    rm -rf state go sent fed out feed; mkfifo feed
    bg bash -c 'exec > feed; seq 10; touch sent; exec sleep 300'; producer=$LAST
    bg bash -c 'exec "$OFFSHOOT" run -q p.flow at="$PWD" --state state < feed'; root=$LAST
    until_ '[ -e sent ] && grep command_started state/events.jsonl'
    [ $1 = root ] || { kill -9 $producer; until_ '[ -e fed ]'; }
    kill -9 $root; wait $root 2> /dev/null; kill -9 $producer 2> /dev/null; touch go
}
export OFFSHOOT
try root; seq 1000 | timeout 40 "$OFFSHOOT" resume -q state
[ "$(cat out)" = 1000 ] || { echo "the control, in which the root dies first, failed"; exit 99; }
try producer; timeout 40 "$OFFSHOOT" resume -q state < /dev/null 2> log
echo "expected a question, and no output; got: $(cat log out 2> /dev/null)"
grep -q -- --saved-stdin log && [ ! -e out ] && timeout 40 "$OFFSHOOT" resume -q state --saved-stdin && [ "$(cat out)" = 10 ]
