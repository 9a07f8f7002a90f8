#!/bin/bash
# In `sh`, a failed `<(...)` is ignored, as in plain bash, in text that can't be wrapped. That includes a file that is sourced by one which uses `BASH_SOURCE`.
. "$(dirname "$0")/../lib.sh"
mkdir in; echo 'cat <(echo half; false)' > in/inner.sh
echo "treatment main() { sh('''source ./outer.sh''', files: read_files(\"in/*\")) | write(\"out\") }" > p.flow
try() { echo "$1" > in/outer.sh; timeout 30 "$OFFSHOOT" run -q p.flow 2> err; }
try 'source ./inner.sh' && { echo "the control without BASH_SOURCE passed"; exit 99; }
try 'source "$(dirname "${BASH_SOURCE[0]}")/inner.sh"' || exit 0
echo "expected a failure; got exit 0, with $(cat out) saved"; exit 1
