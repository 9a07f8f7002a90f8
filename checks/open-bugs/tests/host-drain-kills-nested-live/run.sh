#!/bin/bash
# A drained host has a protected `live` command and its engine's parent. If the parent moves first, the command is frozen and
# then killed, with no SIGTERM, so its last output is missing. The run exits with 0.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_TOKEN=0123456789abcdef0123
URL=tls://127.0.0.1:7400
bg "$OFFSHOOT" orchestrator --listen 127.0.0.1:7400 > log 2>&1; until_ 'grep tls:// log'
host() { bg "$OFFSHOOT" host $URL --name $1 --scratch "$W/$1" > $1.log 2>&1; until_ "grep joined $1.log"; }
program() {  # FREEZE
    cat > p.flow <<END
treatment main(at: String) {
    let camera = { sh('''
        if [ -e "\$AT/started" ]; then echo three; exit; fi
        trap 'echo two; touch "\$AT/flushed"; exit 1' TERM
        touch "\$AT/started"; echo one; until [ -e "\$AT/over" ]; do sleep .1 || true; done; echo thawed
    ''', env: { AT: at }, live: true, restart: true, freeze: $1) on engine() | lines() | unlines() } on engine()
    camera | append("feed")
}
END
}
try() {  # FREEZE NEXT_HOST
    program $1; rm -rf state started flushed feed over events
    bg timeout 25 "$OFFSHOOT" run -q p.flow at="$W" --state state --events events --orchestrator $URL 2> said; root=$LAST
    until_ 'grep one feed'; [ $1 = false ] || until_ '"$OFFSHOOT" status state | grep protected'
    host $2; kill $agent; agent=$LAST
    until_ '[ $(grep -c command_started events) -ge 2 ]'; touch over; wait $root || exit 2; got=$(xargs < feed)
}
host a; agent=$LAST
try false b; [ "$got" = "one two three" ] || { echo "control, with \`freeze: false\`: $got"; exit 2; }
for next in c d e f; do
    try true $next
    [ "$got" = "one two three" ] || { echo "expected 'one two three', with what it prints on SIGTERM; got '$got' and exit 0"; exit 1; }
done
