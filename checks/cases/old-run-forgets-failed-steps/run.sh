#!/bin/bash
# 0.3.0 accepts a run with `--keep-going`, for which it would record no failures. This release must refuse it. In its own, a step
# that has failed isn't run again by the next root. Needs 0.3.0 in $OFFSHOOT_25E31CF.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'exec 2>/dev/null; for p in $PIDS; do kill -9 $p; done; wait; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef
(umask 077; echo $OFFSHOOT_SERVICE_TOKEN > token)
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1"; }
status() { api "runs/$1" | jq -r .status; }
serve() { bg "$1" serve --token-file "$W/token" "${@:2}" >> serve.log 2>&1; service=$LAST; until_ 'api runs'; }
stop() { kill $service; wait $service; }
cat > p.flow <<'F'
treatment main(at: String) {
    sh('''echo >> "$AT/tries"; [ $(wc -l < "$AT/tries") -gt 1 ]''', env: { AT: at })
    sh('''until [ -e "$AT/go" ]; do sleep .1; done''', env: { AT: at })
}
F
try() {
    rm -rf data tries go; serve "$1" --data data --concurrency 0
    id=$("$1" submit p.flow at="$W" --keep-going --lease 3s) || exit 2; stop; serve "$OFFSHOOT" --data data
    until_ "api runs/$id/events | grep command_finished"; sleep 2
    kill -9 "$(cat "data/runs/$id/root.pid")" || exit 2; touch go
    until_ "api runs/$id | jq -e .finished_at"; got="$(status "$id") after $(wc -l < tries)"; stop
}
try "$OFFSHOOT"; [ "$got" = "failed after 1" ] || { echo "control, accepted by this release: $got"; exit 2; }
rm -rf data tries; serve "$OLD" --data data --concurrency 0
id=$("$OLD" submit p.flow at="$W" --keep-going) || exit 2; stop; serve "$OFFSHOOT" --data data
until_ "api runs/$id | jq -e .finished_at"; got=$(api "runs/$id" | jq -r '.status + ": " + .message')
echo "expected a refusal; got $got"; [[ $got = invalid:*'`--keep-going` in a service'* ]] && [ ! -e tries ]
