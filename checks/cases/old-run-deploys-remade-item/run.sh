#!/bin/bash
# A run of 0.3.0 builds three packages in an `each` with a `repeatable` command, tests them, and fails. A tool changes, and today's
# `resume` builds the first one differently. A `once` command deploys it untested.
set -u
OFFSHOOT=${OFFSHOOT:?}
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {  # folder, the binary that begins the run
    mkdir "$W/$1"; cd "$W/$1" || exit 2
    cat > p.flow <<'END'
treatment main(at: String) {
    let built = range(3) | each(n => sh('''cat "$AT/tool$N"; seq 300000''', env: { AT: at, N: n }, repeatable: true))
    let tests = sh('''echo "tested $(cat "$AT/tool0")"''', env: { AT: at }, after: [built.status | count()])
    let login = sh('''test -e "$AT/online"''', env: { AT: at }, after: [tests | write("report")])
    built.stdout | sh('''grep --line-buffered '[a-z]' >> "$AT/deployed"''', env: { AT: at }, after: [login], once: true)
}
END
    echo old | tee tool0 tool1 > tool2; : > deployed
    timeout 15 "$2" run -q p.flow at="$PWD" --state state 2> said
    [ $? = 1 ] && grep -q 'tested old' report || { cat said; exit 2; }
    touch online; echo new > tool0
    timeout 15 "$OFFSHOOT" resume -q state < /dev/null 2> said; code=$?
    echo "$1: exit $code, report: $(cat report), deployed: $(xargs < deployed)"
}
try control "$OFFSHOOT"; [ $code = 4 ] && ! grep -q new deployed || exit 2
try upgraded "$OLD"; [ $code = 2 ] && grep -q 'has changed since' said && [ ! -s deployed ]
