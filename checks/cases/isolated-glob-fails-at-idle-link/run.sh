#!/bin/bash
# With --isolate, a glob fails at a link to another uploaded folder, although nothing there matches. Needs root and nft.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb
echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens
bg "$OFFSHOOT" serve --data data --token-file tokens --isolate --scratch "$W/scratch" > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
mkdir -p repo/packages/app repo/docs; echo app > repo/packages/app/package.json; touch repo/docs/index.md
echo 'treatment main() { read_files("repo/packages/*/package.json") | each(it => it.data) | stdout() }' > p.flow
try() { timeout 25 "$OFFSHOOT" submit p.flow --upload repo --wait > said 2>&1; }
try || { cat said; exit 2; }
ln -s ../docs repo/packages/docs
[ "$("$OFFSHOOT" run -q p.flow)" = app ] || exit 2
try && exit 0
echo "expected success, as under \`run\`; got: $(tail -n 3 said)"; exit 1
