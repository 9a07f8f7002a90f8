#!/bin/bash
# An abandoned cgroup holds a process of another namespace. A run that can't see it tries for a second to remove the group.
. "$(dirname "$0")/../lib.sh"
# Version 2 has a way to kill such a process.
[ -d /sys/fs/cgroup/freezer ] || exit 0
base=$(mktemp -d -p /sys/fs/cgroup/freezer); stuck=$base/offshoot-0000000000000001
mkdir "$stuck"; bg sleep 1000; echo $LAST > "$stuck/cgroup.procs" || exit 99
trap '{ kill $LAST; wait; rmdir "$stuck" "$base"; } 2> /dev/null; rm -rf "$W"' EXIT
echo 'treatment main() { sh("true") }' > p.flow
run() { (echo $BASHPID > "$base/cgroup.procs" && exec "$@" "$OFFSHOOT" run -q p.flow) || exit 99; }

run unshare --pid --fork --mount-proc strace -f -qq -o calls -e trace=rmdir,unlinkat
tries=$(grep -c "$stuck" calls)
[ "$tries" -gt 0 ] && [ -d "$stuck" ] || { echo "control: $tries tries"; exit 99; }
run env
[ ! -d "$stuck" ] || { echo "a run that can see the process left its group"; exit 1; }
echo "expected a few tries to remove the group; got $tries"
[ "$tries" -lt 50 ]
