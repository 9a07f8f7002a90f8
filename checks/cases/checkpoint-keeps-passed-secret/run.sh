#!/bin/bash
# A command with `checkpoint_files` quotes a secret that it got as data. Its log and `stderr` show ***, but the state has that
# `stderr` unmasked.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
echo Zq81mWx0Pd73LkRt5 > npmrc
try() {
    cat > p.flow <<F
treatment main(token: Secret, at: String) {
    sh('''true''', env: { T: token })
    sh('''echo "using \$(cat "\$AT/npmrc")" >&2; mkdir -p c; echo 1 > t; mv t c/1; cat "\$OFFSHOOT_CHECKPOINT" > /dev/null; sleep 3; exit 1''',
        env: { AT: at$1 }, checkpoint_files: ["c/*"]).stderr | write("out")
}
F
    rm -rf state; "$OFFSHOOT" run -q p.flow token=file:npmrc at="$W" --state state 2> said
    "$OFFSHOOT" logs state > log; grep -q 'checkpoint: saved' log || exit 2
    ! grep -rlf npmrc state
}
try ', T: token' || { echo "the control, with the secret in its own env, failed"; exit 2; }
try '' || { echo "expected no secret in the state"; exit 1; }
