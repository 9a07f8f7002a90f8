#!/bin/bash
# In `steps` with `check: false`, once any step has given a status but 0, a glob of `keep` may match nothing although the step that should make it gave 0.
. "$(dirname "$0")/../lib.sh"
echo 'treatment main() { steps((lint: ["false"], build: ["true"]), check: false, keep: ["app"]).files | write_files("out") }' > p.flow
! "$OFFSHOOT" run -q p.flow
