#!/bin/bash
# An agent is killed while it finishes, beside its successor, and then its engine is. Nobody removes that engine's folder.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
echo 'treatment main(at: String) { sh("[ -e $AT ] || (touch $AT; sleep 600)", env: { AT: at }) on engine() }' > p.flow
trial() {  # SIGNAL
    mkdir "$W/$1"; cd "$W/$1"; orchestrator --warm 0; host h; old=$AGENT
    run r ../p.flow "at=$PWD/begun" --lease 3s; root=$LAST; until_ '[ -e begun ]'
    kill -USR1 $old; until_ 'hosts | grep leaving'; host h; kill "-$1" $old
    kill -9 "$(grep '"engine_started"' r.events | grep -o '"pid":[0-9]*' | tail -1 | cut -d: -f2)"; wait $root || exit 99
    eventually '! ls h/*/engine.lock' 150; verdict=$?; end $old $AGENT $ORCHESTRATOR
}
trial CONT; [ $verdict = 0 ] || { echo "the control, whose agent lives, failed"; exit 99; }
trial KILL; echo "expected no folder; got: $(ls h)"; exit $verdict
