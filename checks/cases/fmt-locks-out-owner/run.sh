#!/bin/bash
# A user whom an ACL lets edit a program, and who is not in its group, runs `offshoot fmt`. Everyone could read the file
# before. Now only that user can, and not its former owner.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
as() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
mkdir -m 777 team; cd team || exit 2
try() {
    rm -f p.flow; echo 'treatment  main() { bytes("x")|stdout() }' > p.flow
    chown 1001:1001 p.flow && chmod 644 p.flow && setfacl -m u:1000:rw p.flow || exit 2
    as "$1" "$O" fmt p.flow
}
try 1001 && as 1001 test -r p.flow || exit 2
try 1000; ls -ln p.flow; as 1001 test -r p.flow
