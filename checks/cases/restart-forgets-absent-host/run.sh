#!/bin/bash
# A served run waits for an approval. The only GPU host is rebooting, and the orchestrator restarts meanwhile. The approved run ends
# at once as `no_engine`, with 5 minutes of its deadline left. Without that restart it waits for the host.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"; . "$HERE/fleet.sh"
echo 'treatment main() { exec(["true"], after: [approval("go")]) on engine(tags: ["gpu"]) }' > p.flow
orchestrator; host cpu; serve --orchestrator $URL --orchestrator-token-file keys/token
try() {  # RESTARTS
    host gpu --tags gpu; id=$(submit p.flow); until_ '[ "$(status $id)" = waiting ]'; stop $LAST
    if $1; then stop $ORCHESTRATOR; orchestrator; until_ 'has_joined cpu'; fi
    sleep 4; submit --approve "$id" > /dev/null || exit 99; sleep 5
    host gpu --tags gpu; until_ "has_ended $id"; stop $LAST
    got="$(status "$id"): $(message "$id")"; [[ $got == succeeded* ]]
}
try false || { echo "the control, with no restart: $got"; exit 99; }
try true; verdict=$?
echo "expected the run to wait for the host; got: $got"; [ $verdict = 0 ]
