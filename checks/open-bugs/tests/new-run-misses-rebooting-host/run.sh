#!/bin/bash
# The only GPU host is rebooting, and the orchestrator restarts meanwhile. A run that begins after that ends at once as `no_engine`.
# Without that restart it waits for the host.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
echo 'treatment main() { exec(["true"]) on engine(tags: ["gpu"]) }' > p.flow
orchestrator; host cpu
try() {  # RESTARTS
    host gpu --tags gpu; end $AGENT
    if $1; then end $ORCHESTRATOR; orchestrator; until_ 'hosts | grep cpu'; fi
    sleep 4; run "$1" p.flow; root=$LAST; until_ "grep engine_requested $1.events"; sleep 5
    host gpu --tags gpu; wait $root; got=$?; end $AGENT; [ $got = 0 ]
}
try false || { echo "the control, with no restart: exit $got"; exit 99; }
try true; verdict=$?
echo "expected the run to wait for the host; got exit $got"; [ $verdict = 0 ]
