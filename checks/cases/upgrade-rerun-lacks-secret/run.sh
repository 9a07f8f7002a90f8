#!/bin/bash
# A named token's run with a secret fails under 0.3.0. After the upgrade, the same token's rerun is refused for lack of that
# secret. Needs 0.3.0 in $OFFSHOOT_25E31CF.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef; (umask 077; echo $OFFSHOOT_SERVICE_TOKEN ana > token)
echo "treatment main(key: Secret, gate: String) { sh('''test -e \"\$G\"''', env: { KEY: key, G: gate }) }" > p.flow
api() { curl -s -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "127.0.0.1:7410/v1/$1" "${@:2}"; }
ends() { until_ "api runs/$1 | grep '\"finished_at\": *[0-9]'"; }
try() {
    bg "$1" serve --data "$2" --token-file token > log 2>&1; until_ 'api runs -f'
    id=$(KEY=made-up-5f3a9c1e "$1" submit p.flow key=env:KEY "gate=$W/$2.gate") || exit 2; ends "$id"; kill $LAST; wait $LAST
    touch "$2.gate"; bg "$OFFSHOOT" serve --data "$2" --token-file token > log 2>&1; until_ 'api runs -f'
    got=$(api "runs/$id/rerun" -H 'content-type: application/json' -d '{}')
    id=$(grep -o '"id": *"[^"]*' <<< "$got" | cut -d'"' -f4); [ -z "$id" ] || { ends "$id"; got=$(api "runs/$id"); }
    kill $LAST; wait $LAST; [[ $got = *'"succeeded"'* ]]
}
try "$OFFSHOOT" control || exit 2
try "$OLD" data || { echo "expected the rerun to succeed; got: $got"; exit 1; }
