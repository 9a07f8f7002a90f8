#!/bin/bash
# `submit --key` with another value of a secret gives the earlier run and its output, as a retry with a fresh token needs.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef
(umask 077; echo $OFFSHOOT_SERVICE_TOKEN > token)
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1"; }
status() { api "runs/$1" | jq -r .status; }
serve() { bg "$1" serve --token-file "$W/token" "${@:2}" >> serve.log 2>&1; service=$LAST; until_ 'api runs'; }
stop() { kill $service; wait $service; }
cat > p.flow <<'F'
treatment main(key: Secret) { sh('''printf %s "$K" | cksum''', env: { K: key }) | stdout() }
F
serve "$OFFSHOOT" --data data
try() { got=$(KEY=$2 timeout 20 "$OFFSHOOT" submit p.flow key=env:KEY --key $1 --wait 2> said); }
try one first-value || exit 2; first=$got
try two second-value && [ "$got" != "$first" ] || exit 2
try one second-value; echo "expected '$first'; got '$got'"; [ "$got" = "$first" ]
