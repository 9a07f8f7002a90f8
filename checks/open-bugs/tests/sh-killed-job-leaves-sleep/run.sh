#!/bin/bash
# A script stops its heartbeat with `kill $!`. The `sleep` that is left fails the step.
. "$(dirname "$0")/../lib.sh"
try() { echo "treatment main() { sh('''while sleep 60; do echo beat; done $1 & sleep 1; kill \$!; echo ok''') | stdout() }" > p.flow; "$OFFSHOOT" run -q p.flow; }
[ "$(try '>&2')" = ok ] || exit 99
got=$(try ''); echo "expected ok; got exit $?, '$got'"; [ "$got" = ok ]
