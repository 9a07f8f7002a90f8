#!/bin/bash
# If a service is upgraded while a root of 0.1.0 is still waiting for a slow store to take its s3:// state, that run ends as `no_engine` and is not resumed.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_7C2986B:-$here/../../target/released-7c2986b/target/debug/offshoot}; [ -x "$OLD" ] || exit 99
start_s3; store=$LAST; echo 0123456789abcdef0123 > token; chmod 600 token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$1" serve --data data --token-file "$W/token" --state s3://test/runs$n >> log 2>&1; until_ "curl -s http://127.0.0.1:7410/"; }
run() { curl -s -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" http://127.0.0.1:7410/v1/runs/$id; }
cat > p.flow <<'F'
treatment main(d: String) { sh("echo built") on engine() | write("out") }
treatment finally(d: String) { sh('''touch "$D/cleaned"''', env: { D: d }) on engine() }
F
attempt() { # the release that the service is restarted with
    n=$((${n:-0} + 1)); cd "$(mktemp -d -p "$W")"; serve "$OLD"; "$OLD" submit ../p.flow d="$PWD" --wait 2>/dev/null || exit 99; rm cleaned out
    kill -STOP $store; id=$(timeout 20 "$OLD" submit ../p.flow d="$PWD") || exit 99; sleep 1
    kill $LAST; wait $LAST; serve "$1"; sleep 1; kill -CONT $store
    until_ 'run | jq -e .finished_at'; got="$(run | jq -r .status), $(ls out cleaned 2>/dev/null | xargs)"; why=$(run | jq -r .message); kill $LAST; wait $LAST
}
attempt "$OLD"; [ "$got" = "succeeded, cleaned out" ] || { echo "control: $got $why"; exit 99; }
attempt "$OFFSHOOT"; echo "expected succeeded, cleaned out; got $got: ${why:0:200}"; [ "$got" = "succeeded, cleaned out" ]
