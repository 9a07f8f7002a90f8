#!/bin/bash
# A script stops a server in a `<(...)` from a function, and fails before it gets there.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {
    echo "treatment main() { sh('''server() { echo 80; sleep 30; }; $1 ''') }" > p.flow
    "$OFFSHOOT" run -q p.flow
}
try 'read port < <(server); pid=$!; kill $pid' || exit 2
try 'stop() { kill $pid; }; read port < <(server); pid=$!; trap stop EXIT' || exit 1
