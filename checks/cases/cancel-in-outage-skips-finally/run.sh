#!/bin/bash
# A run is cancelled on its own machine while its store is away. The store is back a second later.
. "$(dirname "$0")/../lib.sh"
start_s3
bg python3 "$HERE/proxy.py" 9900 "${AWS_ENDPOINT_URL##*:}"
until_ 'ss -ltn | grep :9900'
cat > p.flow <<'END'
treatment main(w: String) {
    sh("touch $W/cluster; sleep 300", env: { W: w })
}

treatment finally(w: String) {
    sh("rm $W/cluster", env: { W: w })
}
END
trial() {
    bg env AWS_ENDPOINT_URL=http://127.0.0.1:9900 "$OFFSHOOT" run p.flow w="$W" --state "s3://test/$1" --lease 3s -q 2> log
    until_ '[ -e cluster ]'
    [ "$1" = control ] || { touch away; until_ 'grep "out of reach" log'; }
    kill -TERM "$LAST"
    sleep 1
    rm -f away
    wait "$LAST"
    status=$?
}
trial control
[ $status = 130 ] && [ ! -e cluster ] || { echo "the control failed"; exit 99; }
trial outage
[ ! -e cluster ] || grep -q finally log || { echo "exit $status with no finally, and no word of that: $(tail -n 2 log | tr '\n' ' ')"; exit 1; }
