#!/bin/bash
# A `DEBUG` trap that prints to `stderr` under `set -T` fails a script with a pipeline, which plain bash runs.
. "$(dirname "$0")/../lib.sh"
try() {
    echo "treatment main() { sh('''$1 trap 'echo x >&2' DEBUG; env seq 3 | wc -l''') | stdout() }" > p.flow
    timeout 60 "$OFFSHOOT" run -q p.flow 2> log
}
[ "$(try 'set +e;')" = 3 ] || { echo "the control, with no set -T or -e, failed"; exit 99; }
got=$(try 'set -T;'); echo "expected 3; got '$got'"; [ "$got" = 3 ]
