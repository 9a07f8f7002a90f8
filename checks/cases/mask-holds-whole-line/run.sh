#!/bin/bash
# A live command, which has no secret, prints a line that ends like the start of the run's password. Its reader doesn't get
# that line while it runs.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
cat > p.flow <<'F'
treatment main(password: Secret, at: String) {
    sh('''true''', env: { P: password })
    sh('''echo "ready to test" >&2; for i in $(seq 150); do [ ! -e "$AT/go" ] || exit 0; sleep .1; done; exit 1''',
        env: { AT: at }, live: true).stderr | lines() | each(line => sh('''touch "$AT/go"''', env: { AT: at }))
}
F
try() { rm -f go; PW=$1 timeout 40 "$OFFSHOOT" run -q p.flow password=env:PW at="$W" 2> said; }
try other-password-1 || exit 2
try test-password-1 || { echo "expected the line to reach its reader; got: $(head -n 1 said)"; exit 1; }
