#!/bin/bash
# A command that kills itself with SIGKILL, other than through GNU `timeout`, is taken for lost and runs again.
. "$(dirname "$0")/../lib.sh"
echo "treatment main() { sh('''if mkdir $W/once; then kill -KILL 0; fi''') }" > p.flow
! "$OFFSHOOT" run -q p.flow
