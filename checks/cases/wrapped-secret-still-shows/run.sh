#!/bin/bash
# A tool splits a password of 14 bytes by a line end with a margin, or by what `tput sgr0` prints. The log shows all of it.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
export PASSWORD=q7Zr0wXk3mPv9T
cat > p.flow <<'F'
treatment main(password: Secret, gap: String) {
    sh('''printf "with %s$GAP%s as admin\n" "${P:0:7}" "${P:7}" >&2''', env: { P: password, GAP: gap })
}
F
try() {
    rm -rf state; "$OFFSHOOT" run -q p.flow password=env:PASSWORD "gap=$1" --state state || exit 2
    "$OFFSHOOT" logs state > log; ! { grep -q q7Zr0wX log && grep -q k3mPv9T log; }
}
try '\n  ' || exit 2
bad=0
for gap in '\n| ' ' \n' '\\\n' '\033(B\033[m'; do try "$gap" || { echo "all of it shows around: $gap"; bad=1; }; done
exit $bad
