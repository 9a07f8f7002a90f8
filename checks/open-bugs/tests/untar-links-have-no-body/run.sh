#!/bin/bash
# A `filter` or `batches` that parts a hard link of `untar` from its file fails the run, unless a `sort_by` comes first.
. "$(dirname "$0")/../lib.sh"
echo body > a; ln a b; tar cf in.tar a b
try() {
    echo "treatment main() { read(\"in.tar\") | untar() $1 | filter(f => f.path == \"b\") | write_files(\"out\") }" > p.flow
    rm -rf out; timeout 30 "$OFFSHOOT" run -q p.flow 2> err && [ "$(cat out/b)" = body ]
}
try '| sort_by(f => f.path)' || { echo "the control with a sort failed"; exit 99; }
try '' || { echo "expected b; got: $(head -1 err)"; exit 1; }
