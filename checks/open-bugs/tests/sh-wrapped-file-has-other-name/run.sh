#!/bin/bash
# In `sh`, a sourced file that has a pipeline or a `<(...)` goes by the name `/dev/fd/62` for what it calls in other files, and in its traps and `PS4`.
. "$(dirname "$0")/../lib.sh"
mkdir in; echo 'who() { echo "${BASH_SOURCE[1]}"; }' > in/util.sh
echo "treatment main() { sh('''. ./util.sh; . ./lib.sh''', files: read_files(\"in/*\")) | stdout() }" > p.flow
try() { echo "$1; who" > in/lib.sh; got=$(timeout 30 "$OFFSHOOT" run -q p.flow); [ "$got" = ./lib.sh ]; }
try : || { echo "the control gave $got"; exit 99; }
try ': | cat' || { echo "expected ./lib.sh; got $got"; exit 1; }
