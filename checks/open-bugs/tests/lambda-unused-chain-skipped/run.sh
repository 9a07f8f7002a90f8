#!/bin/bash
# In a lambda, a `let` that would fail is skipped if only another unused `let` reads it, and the run exits with 0.
. "$(dirname "$0")/../lib.sh"
run() { cat > p.flow; out=$(timeout -k 2 10 "$OFFSHOOT" run -q p.flow 2> log); rc=$?; }
run <<'END'
treatment main() { range(2) | map(n => { let a = unwrap(at([1], n)); n }) | to_json() | stdout() }
END
[ $rc = 1 ] || { echo "the control gave exit $rc and '$out'"; exit 99; }
run <<'END'
treatment main() { range(2) | map(n => { let a = unwrap(at([1], n)); let b = a > 0; n }) | to_json() | stdout() }
END
echo "expected a failure; got exit $rc and '$out'"
[ $rc = 1 ] || [ $rc = 2 ]
