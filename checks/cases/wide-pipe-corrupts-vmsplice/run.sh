#!/bin/bash
# A command that prints with vmsplice, and counts on a pipe's default size, has its output corrupted.
HERE=$(cd "$(dirname "$0")" && pwd)
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
echo 'treatment main(writer: String) { exec(["python3", writer]) | write("out") }' > p.flow
python3 "$HERE/writer.py" | dd bs=64k status=none > wanted
"$OFFSHOOT" run -q p.flow writer="$HERE/writer.py" || exit 2
cmp wanted out
