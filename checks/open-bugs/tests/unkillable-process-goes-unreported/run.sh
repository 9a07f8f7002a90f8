#!/bin/bash
# A command of an ordinary user runs a job under `sudo`, and its host's agent and engine die together, so nothing there can tell of
# it. The job goes on beside its replacement, and the run succeeds. The `sudo` here is a setuid copy of setpriv, on a private tmpfs.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount --pid --fork --mount-proc bash "$0"
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
mkdir bin; mount -t tmpfs -o size=1m,mode=755 bin bin && install -m 4750 -g 65534 "$(command -v setpriv)" bin/sudo || exit 99
cat > job <<END
echo \$\$ >> $W/attempts; n=\$(wc -l < $W/attempts)
for _ in \$(seq \$((n == 1 ? 1200 : 30))); do echo \$n >> $W/ledger; sleep 0.1; done
END
echo "treatment main() { sh('''$W/bin/sudo --reuid 0 --regid 0 --clear-groups bash $W/job; true''') on engine() }" > p.flow
orchestrator; install -d -o 65534 first
bg env OFFSHOOT_HOST_TOKEN="$(cat token)" setpriv --reuid 65534 --regid 65534 --clear-groups \
    "$OFFSHOOT" host "$URL" --name first --scratch "$W/first" > first.log 2>&1; first=$LAST
run p p.flow --timeout 100s; root=$LAST; until_ '[ -s ledger ] && grep engine_started p.events'
host second; kill -9 $first $(grep engine_started p.events | tail -n 1 | grep -o '"pid":[0-9]*' | cut -d: -f2)
wait $root; rc=$?; late=$(sed -n '/2/,$p' ledger | grep -c 1); umount -l bin
echo "expected no line from the job after a second attempt had begun; got $late, with exit $rc"
[ "$late" = 0 ]
