#!/bin/bash
# `pkill -P` stops the program of a `<(...)` in bash. In `sh` it hits a wrapper.
. "$(dirname "$0")/../lib.sh"
try() { echo "treatment main() { sh('''$1''') | stdout() }" > p.flow; timeout 60 "$OFFSHOOT" run -q p.flow 2> log; }
script='exec 3< <(sh -c "echo \$\$; exec sleep 20" 2>&-); read pid <&3; pkill -P $$; sleep 2; kill $pid && echo alive || echo gone'
[ "$(bash -eo pipefail -c "$script" 2> /dev/null)" = gone ] || { echo "the control, in plain bash, failed"; exit 99; }
got=$(try "$script"); echo "expected the program to be gone; got '$got'"; [ "$got" = gone ]
