#!/bin/bash
# An `each` builds three packages with a `repeatable` command, and their tests pass. The run fails later, a tool changes, and
# `resume` builds them again. The first now differs, yet a `once` command deploys it untested, with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {  # folder, number of packages, what the tool becomes
    mkdir "$W/$1"; cd "$W/$1" || exit 2
    cat > p.flow <<'END'
treatment main(at: String, packages: Int) {
    let built = range(packages) | each(n =>
        sh('''cat "$AT/tool$N"; seq 300000''', env: { AT: at, N: n }, repeatable: true))
    let tests = sh('''echo "tested $(cat "$AT/tool0")"''', env: { AT: at }, after: [built.status | count()])
    let login = sh('''test -e "$AT/online"''', env: { AT: at }, after: [tests | write("report")])
    built.stdout | sh('''grep --line-buffered '[a-z]' >> "$AT/deployed"''', env: { AT: at }, after: [login], once: true)
}
END
    echo old | tee tool0 tool1 > tool2; : > deployed
    timeout 15 "$OFFSHOOT" run -q p.flow at="$PWD" packages="$2" --state state 2> said
    [ $? = 1 ] && grep -q 'tested old' report || { cat said; exit 2; }
    touch online; echo "$3" > tool0
    timeout 15 "$OFFSHOOT" resume -q state < /dev/null 2> said; code=$?
    echo "$1: exit $code, report: $(cat report), deployed: $(xargs < deployed)"
}
try same 3 old; [ $code = 0 ] || exit 2
try one 1 new; [ $code = 4 ] && ! grep -q new deployed || exit 2
try three 3 new; [ $code = 4 ] && ! grep -q new deployed
