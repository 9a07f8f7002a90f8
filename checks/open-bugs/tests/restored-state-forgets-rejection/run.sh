#!/bin/bash
# A data folder is backed up while a run waits for an approval, which is then rejected. After a restore the run takes another
# answer, and deploys.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 250); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef
(umask 077; echo $OFFSHOOT_SERVICE_TOKEN > token)
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1"; }
status() { api "runs/$1" | jq -r .status; }
serve() { bg "$1" serve --token-file "$W/token" "${@:2}" >> serve.log 2>&1; service=$LAST; until_ 'api runs'; }
stop() { kill $service; wait $service; }
cat > p.flow <<'F'
treatment main(at: String) { exec(["touch", "{at}/deployed"], after: [approval("production")]) }
F
try() {
    rm -rf data backup deployed; serve "$OFFSHOOT" --data data
    id=$("$OFFSHOOT" submit p.flow at="$W") || exit 2; until_ "status $id | grep waiting"
    stop; cp -a data backup; serve "$OFFSHOOT" --data data
    "$OFFSHOOT" submit --reject "$id" > said 2>&1 || exit 2; until_ "status $id | grep failed"
    stop; [ $1 = restart ] || { rm -rf data; cp -a backup data; }; serve "$OFFSHOOT" --data data
    timeout 20 "$OFFSHOOT" submit --approve "$id" --wait > said 2>&1; got=$(status "$id"); stop; [ ! -e deployed ]
}
try restart || { echo "control, with no restore: deployed"; exit 2; }
try restore || { echo "expected the rejection to stand; the run deployed, and is $got"; exit 1; }
