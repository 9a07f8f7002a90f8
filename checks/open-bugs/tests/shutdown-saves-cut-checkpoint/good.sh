#!/bin/bash
# A checkpoint is made after a shutdown has sent SIGTERM to all processes, and the next attempt carries on from it.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
cat > p.flow <<'END'
treatment main(at: String) {
    sh('''mkdir -p ckpt; n=$(cat ckpt/n 2>/dev/null || echo 0); stop=; trap stop=1 TERM
          while ((n < 40)); do n=$((n+1)); echo $n; touch "$AT/begun" || true; sleep .1 || true
          if [ "$stop" ]; then echo $n > t; mv t ckpt/n; sleep .5; exit 1; fi; done; echo end''', env: { AT: at }, repeatable: true, checkpoint: ["ckpt/*"]) on engine() | append("out")
}
END
trial() {  # NAME WHO_GETS_THE_SIGNAL
    mkdir "$W/$1"; cd "$W/$1"; orchestrator
    # The machine is a namespace of processes.
    bg unshare --pid --fork --mount-proc --kill-child bash -c '"$@" & until [ -e begun ]; do sleep .05; done; kill -TERM '"$2"'; sleep 3' - \
        "$OFFSHOOT" host $URL --token-file ../token --name going --scratch "$PWD/going" > going.log 2>&1; machine=$LAST
    until_ 'grep joined going.log'; run r ../p.flow "at=$PWD" --lease 4s; root=$LAST; until_ '[ -e begun ]'; wait $machine; host next
    wait $root; got="exit $?, $(cmp -s out <(seq 40; echo end) && echo "1 to 40 and end" || xargs < out)"; end $AGENT $ORCHESTRATOR
}
trial agent '$!'; [ "$got" = "exit 0, 1 to 40 and end" ] || { echo "the control failed: $got $(cat r.err)"; exit 99; }
trial all -1
echo "expected: exit 0, 1 to 40 and end; got: $got"
[ "$got" = "exit 0, 1 to 40 and end" ]
