#!/bin/bash
# A root holds still, since it has lost its store. It is cancelled from another folder, and seconds later the store is back.
. "$(dirname "$0")/../lib.sh"
start_s3
bg python3 "$HERE/proxy.py" 9900 "${AWS_ENDPOINT_URL##*:}"
until_ 'ss -ltn | grep :9900'
cat > p.flow <<'END'
treatment main(w: String) {
    let ready = sh("touch $W/waiting; until [ -e $W/ready ]; do sleep .05; done", env: { W: w })
    sh("touch $W/deployed", env: { W: w }, after: [ready])
}
END
mkdir elsewhere
trial() {
    rm -f waiting ready deployed
    bg env AWS_ENDPOINT_URL=http://127.0.0.1:9900 "$OFFSHOOT" run p.flow w="$W" --state "s3://test/$1" --lease 3s -q 2> log
    until_ '[ -e waiting ]'
    [ "$1" = control ] || { touch away; until_ 'grep "out of reach" log'; }
    (cd elsewhere && OFFSHOOT_LOCAL_STATE=$W/elsewhere/local "$OFFSHOOT" cancel "s3://test/$1" 2> ../said)
    [ "$1" = control ] || grep -q "will be cancelled" said || { cat said; exit 99; }
    touch ready
    rm -f away
    wait "$LAST"
    status=$?
}
trial control
[ $status = 130 ] && [ ! -e deployed ] || { echo "the control failed"; exit 99; }
trial outage
[ ! -e deployed ] || { echo "it deployed after the cancel, and then exited with $status"; exit 1; }
