#!/bin/bash
# The file that an `exec` starts is replaced. `--reuse` still takes the result of the old one, with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
tool() { printf '#!/bin/sh\necho %s\n' "$1" > tool; chmod +x tool; }
touch input
echo "treatment main() { exec([\"$W/tool\"], files: read_files(\"input\")) | stdout() }" > p.flow
tool 1; [ "$("$OFFSHOOT" run -q p.flow --state first)" = 1 ] || exit 2
tool 2; [ "$("$OFFSHOOT" run -q p.flow)" = 2 ] || exit 2
got=$("$OFFSHOOT" run -q p.flow --reuse first)
echo "expected 2; got $got"
[ "$got" = 2 ]
