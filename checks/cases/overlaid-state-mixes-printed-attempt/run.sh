#!/bin/bash
# A backup that is older than what the run has printed to a file is copied over the state folder. `resume` must ask before it
# saves another output from a new attempt.
. "$(dirname "$0")/../lib.sh"
try() {
    mkdir "$W/$1"; cd "$W/$1" || exit 99
    cat > p.flow <<END
treatment main() {
    let build = sh('''touch $PWD/began; until [ -e $PWD/go ]; do sleep .1; done; od -An -N8 -tx8 /dev/urandom''').stdout
    build | sh('''until [ -e $PWD/go-a ]; do sleep .1; done; cat''') | stdout()
    build | sh('''until [ -e $PWD/go-b ]; do sleep .1; done; cat''') | write("b")
}
END
    bg "$OFFSHOOT" run -q p.flow --state state --lease 2s >> a 2> log; until_ '[ -e began ]'
    kill -STOP $LAST; cp -a state backup; kill -CONT $LAST
    touch go go-a; until_ '[ -s a ]'
    kill -9 $LAST; wait $LAST 2> /dev/null
    [ "$1" = kept ] || { cp -a backup/. state; rm go-a; }
    touch go-b; bg timeout 100 "$OFFSHOOT" resume -q state >> a 2> log
    until_ '[ -e b ] || ! kill -0 $LAST'; touch go-a; wait $LAST
}
try kept && cmp -s a b || { echo "the control, with the run's own state, failed: $(cat log)"; exit 99; }
try restored
echo "expected a question, and no \`b\`; got a = $(xargs < a), b = $(cat b 2> /dev/null | xargs): $(tail -n 1 log)"
grep -q "again 'output:" log && [ ! -e b ]
