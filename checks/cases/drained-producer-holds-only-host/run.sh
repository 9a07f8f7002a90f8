#!/bin/bash
# The only fitting host is restarted as its systemd unit does: SIGTERM, wait, start. A producer there waits for its readers, which
# wait for the host, which waits for the producer. The run ends as `no_engine`, whatever its deadline.
. "$(dirname "$0")/../lib.sh"
. "$HERE/fleet.sh"
cat > p.flow <<'F'
treatment main(at: String) {
    let video = sh('''touch "$AT"; sleep 3; head -c 60000000 /dev/zero''', env: { AT: at }).stdout on engine()
    video | chunks(4MiB) | each(piece => piece.data | sh('''wc -c''') on engine(), width: 2) | stdout()
}
F
orchestrator
try() {  # SIGNAL
    host only; local agent=$LAST began=$SECONDS
    bg "$OFFSHOOT" run -q p.flow at="$W/$1" --orchestrator $URL --deadline "${DEADLINE:-40s}" > out 2> said; local run=$LAST
    until_ "[ -e $1 ]"; sleep 1
    kill "-$1" $agent; wait $agent 2> /dev/null; local left=$((SECONDS - began)); host only
    wait $run; local code=$?; got="exit $code, with the host gone after $left s: $(head -n 1 said)"
    kill $LAST; wait $LAST; [ $code = 0 ] && [ "$(wc -l < out)" = 15 ]
}
try KILL || { echo "the control, with an agent that is killed: $got"; exit 99; }
try TERM; verdict=$?
echo "expected the run to carry on through the restart; got: $got"; [ $verdict = 0 ]
