#!/bin/bash
# A backup that is copied over the folder itself repeats a `once` command if an earlier release had left the run, and so no seal.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_7C2986B:-$here/../../target/released-7c2986b/target/debug/offshoot}; [ -x "$OLD" ] || exit 99
cat > p.flow <<'F'
treatment main(d: String) {
    sh('''echo >> "$D/deployed"''', env: { D: d }, once: true, after: [sh('''test -e "$D/go"''', env: { D: d })])
}
F
attempt() { # the command that restores
    cd "$(mktemp -d -p "$W")"; "$OLD" run -q ../p.flow d="$PWD" --state state --lease 1s 2> said && exit 99
    cp -a state backup; touch go; timeout 60 "$OFFSHOOT" resume -q state || exit 99
    sleep 2; eval "$1"; timeout 60 "$OFFSHOOT" resume -q state 2> said; times=$(wc -l < deployed)
}
attempt 'rm -r state; cp -a backup state'; [ $times = 1 ] || exit 99
attempt 'cp -a backup/. state'; echo "expected 1 deployment; got $times"; [ $times = 1 ]
