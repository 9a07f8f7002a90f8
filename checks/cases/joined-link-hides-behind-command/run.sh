#!/bin/bash
# `head` reads a command's long output, joined with the `data` of a dangling link. With a `let`, the run doesn't fail.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
ln -s missing link
try() {  # the reader's input
    echo "treatment main() { read_files(\"link\") | each(f => { $1 | sh(\"head -1\") }) | write(\"out\") }" > p.flow
    timeout 25 "$OFFSHOOT" run -q p.flow 2> said; code=$?; echo "$1: exit $code"
}
joined='concat(sh("seq 5000000"), f.data)'
try "$joined"; [ $code = 1 ] || exit 2
try "let data = $joined; data"; [ $code = 1 ]
