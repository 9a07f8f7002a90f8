#!/bin/bash
# A service that logs as it stops is killed, and fails its step, if the root is paused for longer than `--grace` just then.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<END
treatment main() {
    let test = sh("touch kept $W/began; until [ -e $W/go ]; do sleep .1; done", keep: ["kept"], services: (db: (
        run: '''trap 'touch $W/stopping; seq 300000; exit 0' TERM; echo \$\$ > $W/pid; sleep 300 & wait''', ready: '''[ -s $W/pid ]'''))) on engine()
    test.files | write_files("out")
}
END
bg "$OFFSHOOT" run -q p.flow --grace 8s --lease 2m; until_ '[ -e began ]'; kill -STOP $LAST; touch go
until_ '[ -e stopping ]'; sleep 11
kill -CONT $LAST; wait $LAST
