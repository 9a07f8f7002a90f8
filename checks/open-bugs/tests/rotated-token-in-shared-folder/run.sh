#!/bin/bash
# The token file of an agent that runs as root has another file beside it, and is replaced by a rename. A command that keeps
# reading that path gets the token.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 300); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_TOKEN=0123456789abcdef0123; url=tls://127.0.0.1:7400
(umask 077; mkdir keys; echo $OFFSHOOT_TOKEN > keys/token; touch keys/settings)
bg "$OFFSHOOT" orchestrator --listen 127.0.0.1:7400 --warm 0 > log 2>&1
bg env -u OFFSHOOT_TOKEN "$OFFSHOOT" host $url --token-file keys/token --scratch host > host.log 2>&1; until_ 'grep joined log'
cat > p.flow <<'F'
treatment main(at: String) {
    sh('''line=; touch "$AT/began"; until [ -e "$AT/done" ] || read -r line < "$AT/keys/token"; do sleep .005; done; echo "$line"''',
        env: { AT: at }) on engine() | write("out")
}
F
try() {
    rm -f began done; bg timeout 40 "$OFFSHOOT" run -q p.flow at="$W" --orchestrator $url; until_ '[ -e began ]'
    for _ in $(seq 15); do [ $1 = kept ] || { cp keys/token keys/new; mv keys/new keys/token; }; sleep .2; done
    touch done; wait $LAST || exit 2; ! grep -q $OFFSHOOT_TOKEN out
}
try kept || exit 2
try rotated || { echo "expected the command not to get the token; got '$(cat out)'"; exit 1; }
