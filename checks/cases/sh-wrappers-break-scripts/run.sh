#!/bin/bash
# A script fails if its PATH is read-only, or at `command builtin kill` or `xargs -a FILE -- kill`.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
try() {
    echo "treatment main() { sh('''$1 ''') }" > p.flow
    "$OFFSHOOT" run -q p.flow 2> said
}
try 'seq 200000 | tee log | head -1' || exit 2
status=0
for script in 'readonly PATH; seq 200000 | tee log | head -1' 'readonly PATH; head -1 <(seq 200000 | tee log)' \
    'readonly PATH; sleep 100 & echo $! | xargs kill; wait' 'sleep 100 & command builtin kill $!; wait $! || true' \
    'sleep 100 & echo $! > pid; xargs -a pid -- kill; wait $! || true'; do
    try "$script" || { echo "failed: $script"; status=1; }
done
exit $status
