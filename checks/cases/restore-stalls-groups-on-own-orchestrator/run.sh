#!/bin/bash
# A service uses an orchestrator that knows only the documented protocol. After a restore, a group's run waits without end for an
# overview, which that never gives.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
echo 'treatment main() { sh("true") on engine() }' > p.flow
bg "$OFFSHOOT" orchestrator --backend local --token-file keys/token > orchestrator.log 2>&1; bg python3 "$HERE/front.py"
until_ ': < /dev/tcp/127.0.0.1/7400 && : < /dev/tcp/127.0.0.1/7402' 2> /dev/null
try() {
    serve --orchestrator tcp://127.0.0.1:7402 --orchestrator-token-file keys/token
    run=$(submit p.flow --group g --grace 1s) || exit 99; within 90 "has_ended $run"; got=$(status $run); stop $LAST
}
try; [ "$got" = succeeded ] || { echo "the control, before the restore, is $got"; exit 99; }
mv data$PORT backup; cp -a backup data$PORT
try; echo "expected: succeeded; got: $got"; [ "$got" = succeeded ]
