#!/bin/bash
# A backup that is older than one saved output is copied over the state folder. `resume` saves a second output from a new attempt.
. "$(dirname "$0")/../lib.sh"
try() {
    mkdir $W/$1; cd $W/$1
    cat > p.flow <<END
treatment main() {
    let build = sh('''touch $PWD/began; until [ -e $PWD/go ]; do sleep .1; done; od -An -N8 -tx8 /dev/urandom''').stdout
    build | sh('''until [ -e $PWD/go-a ]; do sleep .1; done; cat''') | write("a")
    build | sh('''until [ -e $PWD/go-b ]; do sleep .1; done; cat''') | write("b")
}
END
    bg "$OFFSHOOT" run -q p.flow --state state --lease 2s 2> log; until_ '[ -e began ]'
    kill -STOP $LAST; cp -a state backup; kill -CONT $LAST
    touch go go-a; until_ '"$OFFSHOOT" status state --json | grep -q "\"complete\": *true" && [ -e a ]'
    kill -9 $LAST; wait $LAST 2>/dev/null; first=$(cat a)
    [ $1 = restored ] && { cp -a backup/. state; }
    # This time the other reader is the quicker one. A root that holds `b` back gets 10 s to show it.
    rm go-a; bg timeout 60 "$OFFSHOOT" resume -q state 2> log; sleep 3; touch go-b
    for _ in $(seq 100); do [ -e b ] || ! kill -0 $LAST 2>/dev/null && break; sleep .1; done
    touch go-a; wait $LAST; rc=$?
}
try control; [ $rc = 0 ] && cmp -s a b || { echo "the control, with the run's own state, failed: $(cat log)"; exit 99; }
try restored
echo "expected no \`b\`, or one of the attempt that \`a\` has ($(xargs < a)); got exit $rc and b = $(cat b 2>/dev/null | xargs): $(tail -n 1 log)"
[ "$(cat a)" = "$first" ] && { [ ! -e b ] || cmp -s a b; }
