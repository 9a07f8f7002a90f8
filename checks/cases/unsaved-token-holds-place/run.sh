#!/bin/bash
# A root is killed before its `once` command is protected, which then freezes in the only place. No successor can thaw it, so the next
# one must get that place at once, and name the command.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_TOKEN=0123456789abcdef0123
bg "$OFFSHOOT" orchestrator --backend local --listen 127.0.0.1:7400 --warm 0 --capacity 1 > log 2>&1; until_ 'grep tls:// log'
# It kills the root itself, which is then sure to be in time.
cat > p.flow <<F
treatment main() {
    sh('''until [ -s $W/root ]; do sleep .01; done; kill -9 \$(cat $W/root); sleep 200''', once: true) on engine() | write("out")
}
F
bg "$OFFSHOOT" run -q p.flow --state state --orchestrator tls://127.0.0.1:7400 --lease 6s --deadline 60s; echo $LAST > root
wait $LAST 2> /dev/null; [ $? = 137 ] || { echo "the root wasn't killed"; exit 99; }
timeout 100 "$OFFSHOOT" resume -q state 2> said; rc=$?
echo "expected exit 1, with advice to give --again; got exit $rc: $(head -n 1 said)"; [ $rc = 1 ] && grep -q -- --again said
