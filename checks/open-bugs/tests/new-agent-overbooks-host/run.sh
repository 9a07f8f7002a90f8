#!/bin/bash
# An agent is started beside one that is finishing (SIGUSR1). It gives out the memory that the other's engine has reserved.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
cat > p.flow <<'END'
treatment main(at: String, seconds: Int) {
    sh('''exec 9> "$AT/memory"; if flock -n 9; then echo alone; else echo shared; fi
          touch "$AT/begun"; for _ in $(seq "$S"); do [ -e "$AT/go" ] || sleep 1; done''',
        env: { AT: at, S: seconds }) on engine(memory: 1GiB) | stdout()
}
END
trial() {  # SIGNAL
    mkdir "$W/$1"; cd "$W/$1"; orchestrator --warm 0; host h --memory 1GiB; old=$AGENT
    run first ../p.flow "at=$PWD" seconds=10; first=$LAST; until_ '[ -e begun ]'
    kill "-$1" $old; until_ '! hosts | grep ready' 2> /dev/null; host h --memory 1GiB
    run second ../p.flow "at=$PWD" seconds=0; wait $LAST || exit 2; touch go; wait $first || exit 2
    got=$(cat second.out); end $old $AGENT $ORCHESTRATOR
}
trial KILL; [ "$got" = alone ] || { echo "the control failed: $got"; exit 2; }
trial USR1
echo "expected: alone in the host's memory; got: $got"
[ "$got" = alone ]
