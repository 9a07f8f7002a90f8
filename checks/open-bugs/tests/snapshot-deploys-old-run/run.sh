#!/bin/bash
# A service's disk is rolled back to a snapshot in which a group's run is queued. That run deploys again, over a newer run's
# version. Needs root and a loop device.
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
echo 'treatment main(version: String) { exec(["echo", version]) | write("site/version") }' > p.flow
up() { mount -o loop "$1" m || exit 2; serve "$OFFSHOOT" --data m/data "${@:2}"; }
down() { stop; until_ 'umount m'; }
try() {
    rm -rf disk backup site; truncate -s 64M disk; mkdir -p m; mkfs.ext4 -q disk || exit 2; up disk --concurrency 0
    old=$("$OFFSHOOT" submit p.flow version=v1 --group production) || exit 2
    stop; cp -a m/data backup; until_ 'umount m'; cp disk snapshot; up disk
    timeout 20 "$OFFSHOOT" submit p.flow version=v2 --group production --wait 2> said || { cat said; exit 2; }
    [ "$(status $old) $(cat site/version)" = "succeeded v2" ] || exit 2
    if [ $1 = snapshot ]; then down; up snapshot; else stop; rm -r m/data; cp -a backup m/data; serve "$OFFSHOOT" --data m/data; fi
    until_ "status $old | grep -Ev 'queued|running'"; got=$(cat site/version); down
}
try copy; [ $got = v2 ] || { echo "control, restored from a copy: $got"; exit 2; }
try snapshot; echo "expected the newer run's v2 to stay; got $got"; [ $got = v2 ]
