# An orchestrator and hosts on loopback. Source it after lib.sh.
(umask 077; echo 0123456789abcdef0123 > token)
URL=tls://127.0.0.1:7400
orchestrator() {  # OPTION...; its process is $ORCHESTRATOR
    bg "$OFFSHOOT" orchestrator --token-file "$W/token" --monitor 127.0.0.1:7401 "$@" >> orchestrator.log 2>&1; ORCHESTRATOR=$LAST
    until_ 'curl -fs 127.0.0.1:7401/health'
}
host() {  # NAME OPTION...; its agent is $AGENT
    local name=$1; shift; : > "$name.log"
    bg env OFFSHOOT_HOST_TOKEN="$(cat "$W/token")" "$OFFSHOOT" host "$URL" --name "$name" --scratch "$PWD/$name" "$@" >> "$name.log" 2>&1; AGENT=$LAST
    until_ "grep joined $name.log"
}
run() {  # NAME PROGRAM OPTION...; its root is $LAST
    local name=$1; shift
    bg "$OFFSHOOT" run "$@" --orchestrator "$URL" --token-file "$W/token" --no-cache -q --state "$name.state" --events "$name.events" \
        > "$name.out" 2> "$name.err" < /dev/null
}
