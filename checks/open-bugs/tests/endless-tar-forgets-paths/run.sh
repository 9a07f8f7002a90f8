#!/bin/bash
# In a program with `stdin()` or a `live` command, `tar()` packs two files that clash if more than 512 other paths come between them.
. "$(dirname "$0")/../lib.sh"
echo 'treatment main() { stdin() | lines() | each(name => bytes("") | file(name)) | tar() | write("out.tar") }' > p.flow
try() { { echo x; seq "$1"; echo x/y; } | "$OFFSHOOT" run -q p.flow 2> log; }
try 10; grep -q 'both a file and a folder' log || { echo "the control failed"; exit 99; }
try 1000; rc=$?
echo "expected a failure; got exit $rc"
[ $rc != 0 ]
