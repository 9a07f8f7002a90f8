#!/bin/bash
# A user who isn't root saves an archive in which a hard link names a file in a folder that its owner can't enter. The run fails.
. "$(dirname "$0")/../lib.sh"
chmod 777 .; cp "$OFFSHOOT" offshoot; mkdir -p tree/shut; echo key > tree/shut/key; ln tree/shut/key tree/z
try() {  # MODE
    chmod "$1" tree/shut; tar cf tree.tar -C tree shut z
    echo "treatment main() { read(\"tree.tar\") | untar() | write_files(\"out$1\") }" > p.flow
    as 65534 65534 ./offshoot run -q p.flow && [ "$(stat -c %h "out$1/z")" = 2 ]
}
try 500 || exit 99
try 600 || exit 1
