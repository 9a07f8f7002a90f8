#!/bin/bash
# A process that has left its command's session, and prints to `stdout` or pauses over a second before it writes a kept file, is killed, and the short output is saved.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main() {
    sh('''echo 1 > report; setsid sh -c 'sleep 100; echo 2 >> report' &''', keep: ["report"]).files | write_files("out")
}
END
! "$OFFSHOOT" run -q p.flow --grace 2m || grep 2 out/report
