#!/bin/bash
# One key with a control character, such as the `Icon\r` of macOS, fails every glob in its folder, even one that leaves it out.
. "$(dirname "$0")/../lib.sh"
start_s3
echo 'treatment main(glob: String) { read_files(glob, exclude: ["Icon?"]) | map(f => f.path) | unlines() | stdout() }' > p.flow
try() { got=$("$OFFSHOOT" run p.flow "glob=s3://test/$1/*.png" 2> said); }
for key in control/a.png control/Icon_ synced/a.png synced/Icon%0D; do s3 PUT test/$key -f -d x || exit 99; done
try control; [ "$got" = a.png ] || { echo "control: $(cat said)"; exit 99; }
# SeaweedFS lists what XML can't hold as U+FFFD, and nothing is found under that name.
for key in garbled/a%20%2Bb%EF%BF%BF/c%20d.png named/a%01.png; do s3 PUT test/$key -f -d x || exit 99; done
try 'garbled/*'; [ "$got" = $'a +b\xef\xbf\xbf/c d.png' ] || { echo "a folder was missed: $got $(cat said)"; exit 1; }
try named; grep -q 'control character' said || { echo "expected the cause; got: $(cat said)"; exit 1; }
try synced
echo "expected: a.png; got: $got $(grep -a ^error said | tr -d '\r' | cut -c1-150)"; [ "$got" = a.png ]
