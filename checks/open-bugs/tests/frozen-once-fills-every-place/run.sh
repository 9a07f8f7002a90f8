#!/bin/bash
# A frozen `once` command has the only place, and the successor needs one to replay its input.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_TOKEN=0123456789abcdef0123
cat > p.flow <<F
treatment main() {
    let build = exec(["seq", "100000"]) on engine()
    build | sh('''cat > /dev/null; until [ -e $W/go ]; do sleep .1; done; echo deployed''', once: true, after: [build]) on engine() | write("out")
}
F
try() {
    rm -rf state go; bg "$OFFSHOOT" orchestrator --backend local --listen 127.0.0.1:740$1 --warm 0 --capacity $1 > log$1 2>&1; until_ "grep tls:// log$1"
    bg "$OFFSHOOT" run -q p.flow --state state --orchestrator tls://127.0.0.1:740$1 --lease 5s --deadline 20s
    until_ '"$OFFSHOOT" status state | grep protected'; kill -9 $LAST; wait $LAST 2> /dev/null
    touch go; timeout 100 "$OFFSHOOT" resume -q state 2> said
}
try 2 || { cat said; echo "the control, with two places, failed"; exit 99; }
try 1; rc=$?; echo "expected the command to thaw (exit 0); got exit $rc: $(head -n 1 said)"; [ $rc = 0 ]
