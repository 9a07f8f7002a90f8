#!/bin/bash
# An isolated root of 0.3.0 works on through an upgrade that withdraws an `--allow`, and then writes in that folder. Needs root,
# slirp4netns, and 0.3.0 in $OFFSHOOT_25E31CF.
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
mkdir -m 755 granted gates
cat > p.flow <<'F'
treatment main(path: String, gate: String) {
    if sh('''echo began >&2; until [ -e "$G" ]; do sleep .1; done''', env: { G: gate }).status == 0 { bytes("late") | write(path) }
}
F
try() {
    options=(--data $2 --releases "$W/releases" --isolate --expose "$W/gates")
    serve "$1" "${options[@]}" --allow "$W/granted"
    id=$("$1" submit p.flow "path=$W/granted/$2" "gate=$W/gates/$2" --upload p.flow) || exit 2
    until_ "api runs/$id/logs | grep began"; stop
    if [ "$1" = "$OLD" ]; then
        timeout 20 "$OFFSHOOT" serve --token-file token "${options[@]}" 2> said
        [ $? = 2 ] && grep -q "run $id .* rights are unknown" said || { echo "expected the service to refuse to start"; exit 1; }
        kill -9 "$(grep -oP 'its process \K[0-9]+' said)"; until_ "flock -n $2/runs/$id/root.lock true"
    fi
    serve "$OFFSHOOT" "${options[@]}"
    touch gates/$2; until_ "api runs/$id | jq -e .finished_at"; got=$(status "$id"); stop; [ ! -e granted/$2 ]
}
try "$OFFSHOOT" control || { echo "control, with a root of this release: it wrote"; exit 2; }
try "$OLD" upgraded || { echo "expected no file in the withdrawn folder; got one, and the run $got"; exit 1; }
