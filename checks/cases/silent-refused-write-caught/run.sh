#!/bin/bash
# A command reserves more room than the scratch disk has, in one request. `try` takes that for the command's own failure, and the
# wrong verdict is saved with exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir disk other; mount -t tmpfs -o size=2g disk disk && mount -t tmpfs -o size=2g other other || exit 99  # Each request is refused whole, and takes no memory.
trap 'cd /; umount -l "$W/disk" "$W/other"; rm -rf "$W"' EXIT
cat > p.flow <<'END'
treatment main(script: String) {
    let test = try { sh('''eval "$SCRIPT"''', env: { SCRIPT: script, OTHER: "OTHER_DISK" }).status }
    bytes("passed: {test.ok}") | write("out")
}
END
sed -i "s|OTHER_DISK|$W/other|" p.flow
expect() {  # EXIT SCRIPT
    rm -f out; timeout 60 "$OFFSHOOT" run p.flow "script=$2" --scratch disk/scratch 2> log; rc=$?
    echo "\`$2\`: expected exit $1; got exit $rc and '$(cat out 2> /dev/null)'"; [ $rc = $1 ] || exit 1
}
expect 5 'fallocate -l 3G database'
expect 5 'fallocate -l 8G database'
expect 0 'fallocate -l 3G "$OTHER/database"'
expect 0 'touch database; fallocate --punch-hole -l 8G database; false'
