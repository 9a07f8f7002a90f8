#!/bin/bash
# 0.3.0 with --isolate has run one run, and has another queued. This release is started without that option, and must not run
# that with no sandbox. Needs root, slirp4netns, and 0.3.0 in $OFFSHOOT_25E31CF.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef
(umask 077; echo $OFFSHOOT_SERVICE_TOKEN > token; echo private > private)
cat > p.flow <<'F'
treatment main(path: String) { sh('''cat "$P" 2> /dev/null || echo sandboxed''', env: { P: path }) | stdout() }
F
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1"; }
try() {
    bg "$1" serve --data "$2" --token-file token --isolate > log 2>&1; until_ 'api runs'
    "$1" submit p.flow "path=$W/private" --upload p.flow --wait > said 2>&1 || exit 2; kill $LAST; wait $LAST
    bg "$1" serve --data "$2" --token-file token --isolate --concurrency 0 > log 2>&1; until_ 'api runs'
    id=$("$1" submit p.flow "path=$W/private" --upload p.flow) || exit 2; kill $LAST; wait $LAST
    bg "$OFFSHOOT" serve --data "$2" --token-file token > log 2>&1
    until_ "! kill -0 $LAST || api runs/$id | grep '\"finished_at\": *[0-9]'"
    got=$(api "runs/$id/stdout"); kill $LAST 2> /dev/null; wait $LAST; [ "$got" != private ]
}
try "$OFFSHOOT" control || exit 2
try "$OLD" data || { echo "expected a sandbox or a refusal; the command read root's file"; exit 1; }
