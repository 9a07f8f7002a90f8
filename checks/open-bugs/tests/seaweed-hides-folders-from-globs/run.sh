#!/bin/bash
# On SeaweedFS, a wildcard finds nothing in a folder called `.uploads` or `NAME.versions`, and the run exits with 0.
. "$(dirname "$0")/../lib.sh"
start_s3
for key in control/{a,uploads/b,lib.version/c} hidden/{a,.uploads/b,lib.versions/c}; do s3 PUT test/$key -f -d x || exit 99; done
echo 'treatment main(glob: String) { read_files(glob) | count() | to_string() | bytes() | stdout() }' > p.flow
count() { timeout 60 "$OFFSHOOT" run -q p.flow "glob=s3://test/$1/**"; }
[ "$(count control)" = 3 ] || exit 99
got=$(count hidden); rc=$?
echo "expected 3 files or a failure; got $got with exit $rc"; [ "$got" = 3 ] || [ $rc != 0 ]
