#!/bin/bash
# One run has a `live` server on one core, a step that waits for the whole host, and then the client that would end the server.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null; wait 2> /dev/null; cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
until_() { for _ in $(seq 200); do "$@" > /dev/null 2>&1 && return; sleep .1; done; exit 2; }
cat > p.flow <<'END'
treatment main(at: String, cores: Int) {
    let server = sh('''touch "$AT/serving"; until [ -e "$AT/tested" ]; do sleep .1; done''', env: { AT: at }, live: true) on engine(cpus: 1)
    let up = sh('''until [ -e "$AT/serving" ]; do sleep .1; done''', env: { AT: at }, expect: 10m)
    let prepared = sh("sleep 3", after: [up], expect: 10m)
    let large = sh("true", after: [up]) on engine(cpus: cores)
    let client = sh('''touch "$AT/tested"''', env: { AT: at }, after: [prepared]) on engine(cpus: 1)
}
END
(umask 077; echo 0123456789abcdef0123 > token); URL=tls://127.0.0.1:7400
"$OFFSHOOT" orchestrator --token-file token --monitor 127.0.0.1:7401 > orchestrator.log 2>&1 &
until_ curl -fs 127.0.0.1:7401/health
env OFFSHOOT_HOST_TOKEN="$(cat "$W/token")" "$OFFSHOOT" host $URL --scratch "$W/h" --cpus 4 > host.log 2>&1 &
until_ grep joined host.log
trial() {  # CORES
    mkdir "$1"
    timeout -s KILL 40 "$OFFSHOOT" run -q p.flow "at=$W/$1" "cores=$1" --deadline 15s --no-cache --orchestrator $URL --token-file token
}
trial 3 || { echo "the control failed"; exit 2; }
trial 4; got=$?
echo "expected exit 0; got $got (137: it hung)"
[ $got = 0 ]
