#!/bin/bash
# A script that computes the name `PIPESTATUS` gets a relay's status for a stage's.
. "$(dirname "$0")/../lib.sh"
try() { echo "treatment main() { sh('''$1''') | stdout() }" > p.flow; timeout 60 "$OFFSHOOT" run -q p.flow 2> log; }
read_it='set +e; true | (exit 3); echo ${!name}'
[ "$(try "name=PIPESTATUS[1]; $read_it")" = 3 ] || { echo "the control, with the name written out, failed"; exit 99; }
got=$(try "name=PIPE; name+=STATUS[1]; $read_it")
echo "expected 3; got '$got'"; [ "$got" = 3 ]
