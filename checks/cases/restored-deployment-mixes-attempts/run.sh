#!/bin/bash
# A build is packed twice, both packs are saved, and a `once` command deploys them. The state is restored from a copy that is
# older than the first pack. `resume` should ask for `--again`, as it does if the deployment is left out. It asks nothing, builds
# again, and saves the second pack of the new build beside the first pack of the old one.
. "$(dirname "$0")/../lib.sh"
try() { # NAME, whether it is restored, the program's last line
    mkdir "$W/$1"; cd "$W/$1" || exit 99
    cat > p.flow <<END
treatment main() {
    let build = sh('''touch $PWD/began; until [ -e $PWD/go ]; do sleep .1; done; od -An -N8 -tx8 /dev/urandom''').stdout
    let a = build | sh('''until [ -e $PWD/go-a ]; do sleep .1; done; cat''')
    let b = build | sh('''until [ -e $PWD/go-b ]; do sleep .1; done; cat''')
    a | write("a")
    b | write("b")
    $3
}
END
    bg "$OFFSHOOT" run -q p.flow --state state --lease 2s 2> log; until_ '[ -e began ]'
    kill -STOP $LAST; cp -a state backup; kill -CONT $LAST
    touch go go-a; until_ '"$OFFSHOOT" status state --json | grep -q "\"complete\": *true" && [ -e a ]'
    kill -9 $LAST; wait $LAST 2>/dev/null; first=$(cat a)
    [ "$2" = restored ] && { rm -r state; mv backup state; }
    # This time the other pack is the quicker one.
    rm go-a; touch go-b; bg timeout 60 "$OFFSHOOT" resume -q state 2> log
    for _ in $(seq 120); do [ -e b ] || ! kill -0 $LAST 2>/dev/null && break; sleep .1; done
    touch go-a; wait $LAST; rc=$?
}
deploy='sh("cat a b", files: concat(a | file("a"), b | file("b")), once: true, after: [a, b])'
try own-state kept "$deploy"
[ $rc = 0 ] && cmp -s a b || { echo "the control, with the run's own state, failed: $(cat log)"; exit 99; }
try deployment restored "$deploy"
echo "expected no \`b\`, or one of the build that \`a\` has ($(xargs < a)); got exit $rc and b = $(xargs < b)"
[ "$(cat a)" = "$first" ] && { [ ! -e b ] || cmp -s a b; }
