#!/bin/bash
# A `DEBUG` trap that prints is also run for the commands that `sh` adds.
. "$(dirname "$0")/../lib.sh"
try() { echo "treatment main() { sh('''$1''') | stdout() }" > p.flow; timeout 60 "$OFFSHOOT" run -q p.flow 2> log; }
script='set -T; trap "echo debug" DEBUG; seq 2 | wc -l'
expected=$(bash -eo pipefail -c "$script" | xargs) got=$(try "$script" | xargs)
[ "$(try 'seq 2 | wc -l')" = 2 ] || { echo "the control, with no trap, failed"; exit 99; }
echo "expected '$expected'; got '$got'"; [ "$got" = "$expected" ]
