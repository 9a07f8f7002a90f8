#!/bin/bash
# A script is sure to stop a server in a `<(...)`, in no function or branch, and fails before it gets there.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {
    echo "treatment main() { sh('''server() { echo 80; sleep 30; }; read port < <(server); pid=\$!; $1 ''') }" > p.flow
    "$OFFSHOOT" run -q p.flow
}
try 'kill $pid' || exit 2
try 'echo docker exec db true; kill $pid' || exit 1
try 'echo "exit code $?"; kill $pid' || exit 1
try 'kill -s TERM $pid' || exit 1
try 'trap "rm -f lock; kill $pid" EXIT' || exit 1
