#!/bin/bash
# `hand-off` of a block throws away what a protected `live` command on an engine below it prints while it stops. The run exits with 0.
. "$(dirname "$0")/../lib.sh"
program() {  # FREEZE
    cat > p.flow <<END
treatment main(at: String) {
    let camera = { sh('''
        if [ -e "\$AT/started" ]; then echo three; exit; fi
        trap 'echo two; touch "\$AT/flushed"; exit 1' TERM
        touch "\$AT/started"; echo one; until [ -e "\$AT/over" ]; do sleep .1 || true; done; echo thawed
    ''', env: { AT: at }, live: true, restart: true, freeze: $1) on engine() | lines() | unlines() }
    camera | append("feed")
}
END
}
try() {
    program $1; rm -rf state started flushed feed over
    bg timeout 25 "$OFFSHOOT" run -q p.flow at="$W" --state state 2> said; until_ 'grep one feed'
    [ $1 = false ] || until_ '"$OFFSHOOT" status state | grep protected'
    "$OFFSHOOT" hand-off state camera > /dev/null || exit 2
    until_ '! [ "$(grep -c command_started state/events.jsonl)" = 1 ]'; touch over; wait $LAST || exit 2; got=$(xargs < feed)
}
try false; [ "$got" = "one two three" ] || { echo "control, with \`freeze: false\`: $got"; exit 2; }
try true
echo "expected 'one two three' or 'one thawed'; got '$got' and exit 0$([ -e flushed ] && echo ", though it printed 'two'")"
[ "$got" = "one two three" ] || [ "$got" = "one thawed" ]
