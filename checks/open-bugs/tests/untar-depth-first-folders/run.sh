#!/bin/bash
# In an archive that lists each folder after its files, the files lose the mode of a private folder.
. "$(dirname "$0")/../lib.sh"
umask 022; mkdir -p d/keys; echo k > d/keys/id; chmod 700 d/keys
echo 'treatment main() { read("in.tar") | untar() | filter(f => f.kind == "file") | write_files("out") }' > p.flow
try() {
    find d "$@" | tar cf in.tar --no-recursion -T -
    rm -rf out; timeout 30 "$OFFSHOOT" run -q p.flow || exit 99
    [ "$(stat -c %a out/d/keys)" = 700 ]
}
try || { echo "the control in the usual order failed"; exit 99; }
try -depth || { echo "expected mode 700; got $(stat -c %a out/d/keys)"; exit 1; }
