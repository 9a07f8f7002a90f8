#!/bin/bash
# A service syncs an upload's files through new descriptors, which needn't hear of a write that has failed.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg strace -ffy -o calls -e trace=openat,fsync,close "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
PIDS+=" $(pgrep -P $LAST)"
echo 'treatment main() { bytes("x") | stdout() }' > p.flow; echo data > input
"$OFFSHOOT" submit p.flow --upload input --wait > out 2> said || exit 99
got=$(grep -h 'work.new/input>' calls.* | cut -d'(' -f1 | xargs)
echo "expected 'openat fsync close'; got '$got'"
[[ $got == "openat fsync close"* ]]
