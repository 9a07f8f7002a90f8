#!/bin/bash
# 0.3.0 accepts a run with a secret. This release writes that to `briefing.json` as plain text when it starts the root. Needs
# 0.3.0 in $OFFSHOOT_25E31CF.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef; (umask 077; echo $OFFSHOOT_SERVICE_TOKEN > token)
echo "treatment main(key: Secret) { sh('''true''', env: { KEY: key }) }" > p.flow
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1"; }
try() {
    rm -f seen; bg "$1" serve --data "$2" --token-file token --concurrency 0 > log 2>&1; until_ 'api runs'
    id=$(KEY=made-up-5f3a9c1e "$1" submit p.flow key=env:KEY --upload p.flow) || exit 2; kill $LAST; wait $LAST
    # The root removes only its own name for the file.
    mkdir -p "$2/runs/$id"; touch seen; ln seen "$2/runs/$id/briefing.json"
    bg "$OFFSHOOT" serve --data "$2" --token-file token > log 2>&1; until_ "api runs/$id | grep succeeded"
    kill $LAST; wait $LAST; [ -s seen ] || exit 2
    ! grep -q made-up-5f3a9c1e seen
}
try "$OFFSHOOT" control || exit 2
try "$OLD" data || { echo "expected no plain secret on the disk; it was in briefing.json"; exit 1; }
