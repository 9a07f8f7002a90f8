#!/bin/bash
# After the state's whole file system is rolled back to a snapshot, `resume` starts a `once` command that ran after the snapshot again, with no `--again`.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(d: String) {
    sh('''echo >> "$D/deployed"''', env: { D: d }, once: true, after: [sh('''test -e "$D/go"''', env: { D: d })])
}
F
attempt() { # how it is restored
    cd "$(mktemp -d -p "$W")"; truncate -s 64M disk; mkdir m; mkfs.ext4 -q disk && mount -o loop disk m || exit 99
    "$OFFSHOOT" run -q ../p.flow d="$PWD" --state m/state 2> said && exit 99
    cp -a m/state backup; umount m; cp disk snapshot; mount -o loop disk m || exit 99
    touch go; timeout 60 "$OFFSHOOT" resume -q m/state || exit 99
    if [ $1 = snapshot ]; then umount m; mount -o loop snapshot m || exit 99; else rm -r m/state; cp -a backup m/state; fi
    timeout 60 "$OFFSHOOT" resume -q m/state 2> said; umount m; times=$(wc -l < deployed)
}
attempt copy; [ $times = 1 ] || exit 99
attempt snapshot; echo "expected 1 deployment; got $times"; [ $times = 1 ]
