#!/bin/bash
# Inside `( ... )`, `$(...)` or a piped loop, an `sh` goes on after a failed `<(...)`. The step fails, but only once that subshell has ended.
. "$(dirname "$0")/../lib.sh"
body="sort <(gunzip -c missing.gz) > new; sleep .3; mv new $W/live"
try() {
    echo "treatment main() { sh('''$1''') }" > p.flow
    echo good > live; timeout 30 "$OFFSHOOT" run -q p.flow 2> err; [ "$(cat live)" = good ]
}
try "$body" || { echo "the control at the top level went on"; exit 99; }
try "( $body )" || { echo "expected the script to stop; it replaced the file"; exit 1; }
