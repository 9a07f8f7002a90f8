#!/bin/bash
# 0.3.0 with --isolate accepts a run of one of two teams. That team is removed, and this release is started without that
# option. It must not run it as root with no sandbox, and must run it once it isolates again. Needs root, slirp4netns, and 0.3.0 in $OFFSHOOT_25E31CF.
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
GUEST=fedcba9876543210fedcba9876543210
(umask 077; echo $OFFSHOOT_SERVICE_TOKEN ana own > token; { cat token; echo $GUEST bo guests; } > both; echo private > private)
cat > p.flow <<'F'
treatment main(path: String) { sh('''cat "$P" 2> /dev/null || echo sandboxed''', env: { P: path }) | stdout() }
F
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1"; }
try() {
    bg "$1" serve --data "$2" --token-file both --isolate --concurrency 0 > log 2>&1; until_ 'api runs'
    id=$(OFFSHOOT_SERVICE_TOKEN=$GUEST "$1" submit p.flow "path=$W/private" --upload p.flow) || exit 2; kill $LAST; wait $LAST
    bg "$OFFSHOOT" serve --data "$2" --token-file token > log 2>&1
    until_ "! kill -0 $LAST || api runs/$id | grep '\"finished_at\": *[0-9]'"
    got=$(api "runs/$id/stdout"); kill $LAST 2> /dev/null; wait $LAST; [ "$got" != private ]
}
try "$OFFSHOOT" control || exit 2
try "$OLD" data || { echo "expected a sandbox or a refusal; the command read root's file"; exit 1; }
bg "$OFFSHOOT" serve --data data --token-file both --isolate > log 2>&1; until_ 'api runs'
got=$(OFFSHOOT_SERVICE_TOKEN=$GUEST "$OFFSHOOT" submit --resume "$id" --wait 2> said)
echo "expected it to run in a sandbox; got: $got $(xargs < said)"; [ "$got" = sandboxed ]
