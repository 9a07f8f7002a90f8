#!/bin/bash
# A host has `--pass-env NAME`, which the commands of every run are to see. With `--roots-on-hosts`, a command with no `on`
# runs on that host without the variable, and the run succeeds. With `OFFSHOOT_PASS_ENV` it has it.
. "$(dirname "$0")/service.sh"
start_s3; start_pg 5432; U=tls://127.0.0.1:7400
bg "$OFFSHOOT" orchestrator --listen 127.0.0.1:7400 --token-file token > o.log 2>&1
serve 7001 $R --orchestrator $U --orchestrator-token-file token --roots-on-hosts
cat > p.flow <<'X'
treatment main() { sh('''echo ${FLAVOUR:-unset}''').stdout | stdout() }
X
bg env FLAVOUR=release OFFSHOOT_PASS_ENV=FLAVOUR "$OFFSHOOT" host $U --token-file token --scratch "$W/h" --roots 4 > h.log 2>&1
[ "$(submit 7001 p.flow --wait 2> err)" = release ] || broken "the control failed"; stop $LAST
bg env FLAVOUR=release "$OFFSHOOT" host $U --token-file token --scratch "$W/h" --roots 4 --pass-env FLAVOUR > h.log 2>&1
got=$(submit 7001 p.flow --wait 2> err) || broken "the run failed"; echo "expected: release; got: $got"; [ "$got" = release ]; result=$?; stop $LAST; exit $result
