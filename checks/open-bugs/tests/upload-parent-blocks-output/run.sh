#!/bin/bash
# The folder above an uploaded path is read-only, and has a writable one for outputs. `run` writes there, and a service that
# isn't root can't. Needs root.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 300); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
umask 022; export HOME=$W
user=(setpriv --reuid 65534 --regid 65534 --clear-groups)
mkdir -p tree/src tree/out; echo a > tree/src/f
echo 'treatment main() { read("tree/src/f") | write("tree/out/f") }' > p.flow; chown -R 65534 .
bg "${user[@]}" "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
try() { rm -f tree/out/f; "${user[@]}" timeout 20 "$OFFSHOOT" "$@" > said 2>&1 && cmp tree/src/f tree/out/f; }
try submit p.flow --upload tree/src --download . || exit 2
chmod 555 tree; try run -q p.flow || exit 2
try submit p.flow --upload tree/src --download . && exit 0
echo "expected success, as under \`run\`; got: $(grep failed: said)"; exit 1
