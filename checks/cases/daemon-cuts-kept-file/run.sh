#!/bin/bash
# A daemon that opens a kept file for each line is given the grace, and then fails the step, even with `daemons: true`.
. "$(dirname "$0")/../lib.sh"
cat > daemon.py <<'END'
import os, time
os.setsid()
while True:
    with open("report", "a") as report:
        report.write("line\n")
    time.sleep(0.02)
END
cat > p.flow <<'END'
treatment main() {
    sh('''python3 daemon.py > /dev/null 2>&1 & until [ -s report ]; do sleep .05; done''',
        files: read_files("daemon.py"), keep: ["report"], daemons: true).files | write_files("out")
}
END
! "$OFFSHOOT" run -q p.flow 2> log && grep 'writes `report`' log
