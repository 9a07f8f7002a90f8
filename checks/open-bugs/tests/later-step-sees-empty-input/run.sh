#!/bin/bash
# If the first of `steps` reads none of the piped input, a later step that does sees an empty one, and the run succeeds.
. "$(dirname "$0")/../lib.sh"
try() {
    echo "treatment main() { bytes(\"data\") | steps(($1 work: [\"cat\"], tidy: [\"true\"])) | stdout() }" > p.flow
    got=$("$OFFSHOOT" run -q p.flow); rc=$?
}
try ''; [ "$got" = data ] || { echo "the control gave '$got'"; exit 99; }
try 'prepare: ["true"],'
echo "expected 'data' or a failure; got '$got' and exit $rc"
[ $rc != 0 ] || [ "$got" = data ]
