#!/bin/bash
# An agent is killed while it finishes, and its engine falls dormant. The next agent counts that engine, but nobody can end it, so
# another run ends as `no_engine` on a host where nothing works. Needs a freezer cgroup.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
echo 'treatment main() { sh("sleep 600") on engine(cpus: 2) }' > long.flow
echo 'treatment main() { sh("true") on engine(cpus: 2) }' > brief.flow
trial() {  # SIGNAL
    mkdir "$W/$1"; cd "$W/$1"; orchestrator --warm 0 --reap-after 10s; host h --cpus 2; old=$AGENT
    run long ../long.flow --lease 4s; root=$LAST
    until_ '"$OFFSHOOT" status long.state --json | grep -q "\"protected_commands\": *1"'
    kill -USR1 $old; until_ 'hosts | grep leaving'; host h --cpus 2; kill "-$1" $old; end $root
    run brief ../brief.flow --deadline 60s; wait $LAST; got="exit $?"; end $old $AGENT $ORCHESTRATOR
}
trial CONT; [ "$got" = "exit 0" ] || { echo "the control, whose agent lives, failed: $(head -n 1 brief.err)"; exit 99; }
trial KILL; echo "expected: exit 0; got: $got. $(head -n 1 brief.err)"; [ "$got" = "exit 0" ]
