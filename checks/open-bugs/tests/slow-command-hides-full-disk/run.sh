#!/bin/bash
# What a `check: false` or `repeatable` command prints after a full scratch disk has refused it a write is used, if the command then runs on for 2 s or prints 32 KiB more.
. "$(dirname "$0")/../lib.sh"
mkdir disk; mount -t tmpfs -o size=8m disk disk || exit 99
cat > p.flow <<'END'
treatment main() {
    let distinct = sh('''seq 3000000 | sort -u -S 4M | wc -l || { sleep 100; false; }''', check: false) | lines() | first()
    "{distinct}" | bytes() | write("out")
}
END
"$OFFSHOOT" run -q p.flow --scratch disk; umount -l disk; [ ! -e out ]
