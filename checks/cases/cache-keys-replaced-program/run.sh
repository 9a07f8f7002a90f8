#!/bin/bash
# A step installs a new version of a tool that an earlier cached command of the run has used. A cached `exec` of that tool
# `after:` it is still looked up by the old file, and gives the old result with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
tool() { printf '#!/bin/sh\necho %s\n' "$2" > "$1"; chmod +x "$1"; }
second_run() {
    rm -rf .offshoot; tool installed 1; tool new 1
    cat > p.flow <<FLOW
treatment main() {
    let before = exec(["$1", "before"], cache: true)
    let install = exec(["install", "new", "$W/installed"], files: read_files("new"), after: [before])
    exec(["$W/installed", "after"], cache: true, after: [install]) | stdout()
}
FLOW
    [ "$("$OFFSHOOT" run -q p.flow)" = 1 ] || exit 2
    tool new 2; got=$("$OFFSHOOT" run -q p.flow)
}
second_run true; [ "$got" = 2 ] || exit 2
second_run "$W/installed"; echo "expected the result of version 2; got that of $got"
[ "$got" = 2 ]
