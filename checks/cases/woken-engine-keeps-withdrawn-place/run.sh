#!/bin/bash
# An isolated run's root is replaced, since an --allow has been withdrawn. Its dormant engine, which still has that place, must
# not be woken. With the same rights it must be. Needs root.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
mkdir -m 755 granted gates
cat > p.flow <<'FLOW'
treatment main(gate: String) {
    sh('''echo began >&2; until [ -e "$G" ]; do sleep .1; done''', env: { G: gate }) on engine() | write("out")
}
FLOW
bg "$OFFSHOOT" orchestrator --token-file token --listen 127.0.0.1:7400 --backend local --warm 0 > orchestrator.log 2>&1
options=(--isolate --expose "$W/gates" --orchestrator tls://127.0.0.1:7400 --orchestrator-token-file "$W/token")
thaws() {  # What the second service allows
    serve 7001 "${options[@]}" --allow "$W/granted"
    id=$(submit 7001 p.flow "gate=$W/gates/open" --upload p.flow --lease 2s) || exit 99
    until_ "'$OFFSHOOT' status --json d7001/runs/$id/state | grep '\"protected_commands\": *1'"
    stop $LAST; kill -9 "$(cat "d7001/runs/$id/root.pid")"; serve 7001 "${options[@]}" "$@"
    until_ "[ \$(api 7001 runs/$id/events | grep -c command_started) -ge 2 ]"; touch gates/open; until_ "has_ended 7001 $id"
    [ "$(status 7001 "$id")" = succeeded ] || { api 7001 "runs/$id"; exit 99; }
    got=$(api 7001 "runs/$id/events" | grep -c '"thawed": *true'); stop $LAST; rm gates/open
}
thaws --allow "$W/granted"; [ "$got" = 1 ] || { echo "the control, with the same rights, wasn't thawed"; exit 99; }
thaws; echo "expected no thaw; got $got"; [ "$got" = 0 ]
