#!/bin/bash
# Words that a passed step has printed turn a later step's failure into the disk's.
set -u
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null; wait; cd /; rm -rf "$W"' EXIT
try() {
    cat > p.flow <<END
treatment main() {
    let ci = steps((test: "echo 'ok 7 - survives $1'", lint: "exit 3"), check: false)
    bytes("{ci.status.lint}") | stdout()
}
END
    [ "$("$OFFSHOOT" run -q p.flow)" = 3 ]
}
try 'Permission denied' || exit 2
try 'No space left on device' || exit 1
