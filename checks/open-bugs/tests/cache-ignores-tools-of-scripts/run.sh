#!/bin/bash
# A cached command hits after a tool that its script starts has changed, or any tool or passed variable of a host other than the
# root's.
. "$(dirname "$0")/../lib.sh"
for v in 1 2; do mkdir v$v; printf '#!/bin/sh\necho cc-%s\n' $v > v$v/compile; chmod +x v$v/compile; done
echo 'treatment main() { sh("compile", cache: true) | stdout() }' > p.flow
try() { PATH=$W/$1:$PATH "$OFFSHOOT" run -q p.flow "${@:2}"; }
[ "$(try v1) $(try v2 --no-cache)" = "cc-1 cc-2" ] || { echo "the control, with --no-cache, failed"; exit 99; }
got=$(try v2)
echo "expected 'cc-2'; got '$got'"
[ "$got" = cc-2 ]
