#!/bin/bash
# An agent is started beside one that is finishing (SIGUSR1), whose engine holds one of the host's two GPUs. The new one
# takes no work at all until that engine has ended.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
cat > long.flow <<'END'
treatment main(at: String) {
    sh('''touch "$AT/begun"; until [ -e "$AT/go" ]; do sleep .1; done''', env: { AT: at }) on engine(gpus: 1)
}
END
cat > short.flow <<'END'
treatment main() { sh('''echo "GPU $CUDA_VISIBLE_DEVICES"''') on engine(gpus: 1) | stdout() }
END
orchestrator --warm 0; host h --gpu-devices 0,1
run long long.flow "at=$PWD"; long=$LAST; until_ '[ -e begun ]'
kill -USR1 $AGENT; until_ 'grep leaving h.log'
bg env OFFSHOOT_HOST_TOKEN="$(cat token)" "$OFFSHOOT" host "$URL" --name h --scratch "$PWD/h" --gpu-devices 0,1 > next.log 2>&1
run short short.flow --deadline 50s; wait $LAST; got="exit $?, $(cat short.out short.err | head -1)"
touch go; wait $long || exit 99
echo "expected: exit 0, GPU 1; got: $got"
[ "$got" = "exit 0, GPU 1" ]
