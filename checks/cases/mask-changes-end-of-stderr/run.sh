#!/bin/bash
# A command with no secret succeeds, and its `stderr` ends in a word with which the run's password starts. That word is saved
# as ***.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
cat > p.flow <<'F'
treatment main(password: Secret) {
    sh('''true''', env: { P: password })
    sh('''printf mode=test >&2''').stderr | write("out")
}
F
try() { PW=$1 "$OFFSHOOT" run -q p.flow password=env:PW || exit 2; [ "$(cat out)" = mode=test ]; }
try other-password-1 || exit 2
try test-password-1 || { echo "expected 'mode=test'; got '$(cat out)'"; exit 1; }
