#!/bin/bash
# A run of 0.3.0 waits for an approval. It also has a `repeatable` command that is saved, and that nothing after the approval reads.
# `resume` refuses the run all the same.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
try() {  # REPEATABLE
    cat > p.flow <<END
treatment main() {
    sh("echo notes", repeatable: $1) | write("notes")
    sh("true", after: [approval("release", timeout: 1h)])
}
END
    rm -rf state notes said
    bg "$OLD" run p.flow --state state 2> said; until_ 'grep "waits for" said && test -e notes'; kill -TERM $LAST; wait $LAST
    "$OLD" submit --approve state > /dev/null || exit 2
    "$OFFSHOOT" resume -q state 2> said; rc=$?
}
try false; [ $rc = 0 ] || { echo "the control gave exit $rc"; exit 2; }
try true
echo "expected exit 0; got exit $rc: $(head -n 1 said)"
[ $rc = 0 ]
