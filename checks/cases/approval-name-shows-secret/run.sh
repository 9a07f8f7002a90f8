#!/bin/bash
# An approval is named after a URL that holds a token. The last message has ***, but the run's other messages and `status` show
# the token.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
export PW=Zq81mWx0Pd73LkRt5
try() {
    cat > p.flow <<F
treatment main(token: Secret) {
    let url = sh('''printf "https://preview/?k=$1"''', env: { T: token }) | text()
    let ok = approval("deploy {url}", timeout: 2s)
    sh('''true''', after: [ok])
}
F
    rm -rf state; "$OFFSHOOT" run p.flow token=env:PW --state state 2> said; "$OFFSHOOT" status state > status
    grep -q 'nobody has approved' said || exit 2
    ! grep -l $PW said status
}
try none || exit 2
try '$T' || { echo "expected the token in none of those"; exit 1; }
