#!/bin/bash
# A `repeatable` build that is larger than the spool passes its test. A tool changes, and `resume` builds again. A step that needs only
# the start of the build has its result saved before the two builds are compared.
. "$(dirname "$0")/../lib.sh"
try() {
    cat > p.flow <<END
treatment main(at: String) {
    let build = sh('''yes \$(cat "\$AT/tool") | head -c 60000000; sleep 3''', env: { AT: at }, repeatable: true)
    let test = sh('''grep -x tested "\$AT/tool"''', env: { AT: at }, after: [build])
    let gate = sh('''sleep 3; [ -e "\$AT/go" ]''', env: { AT: at }, after: [test])
    build | sh("$1", after: [gate]) | write("out")
}
END
    rm -rf state go out; echo tested > tool
    "$OFFSHOOT" run -q p.flow at="$W" --state state --spool 8MiB --memory 64MiB 2> log; [ $? = 1 ] && grep -q gate log || exit 2
    echo broken > tool; touch go; "$OFFSHOOT" resume -q state 2> log; codes=$?
    [ $codes = 0 ] || { "$OFFSHOOT" resume -q state 2> log; codes+=" and then $?"; }
    ! grep -qs broken out
}
try 'tail -n 1' || { echo "control, whose step reads all of the build: exit $codes"; exit 2; }
try 'head -n 1'; verdict=$?
echo "expected \`diverged\` and no output, or the tested build; got exit $codes, with '$(cat out 2> /dev/null)' saved"
[ $verdict = 0 ]
