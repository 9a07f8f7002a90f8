#!/bin/bash
# A service is backed up while a run is still queued. The run then saves a build, tests it, deploys it and succeeds. After a restore,
# a plain `submit --resume` builds again and replaces the acknowledged output, so that it isn't what was deployed. If the backup is
# made a moment later, once the run has begun, the output is known for the run's own and stays.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef OFFSHOOT_SERVICE=http://127.0.0.1:$((20000 + SRANDOM % 9000))
(umask 077; echo "$OFFSHOOT_SERVICE_TOKEN" > token)
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "$OFFSHOOT_SERVICE/v1/$1"; }
serve() { bg "$OFFSHOOT" serve --data data --token-file ../token --listen "${OFFSHOOT_SERVICE#*//}" "$@" >> serve.log 2>&1; until_ 'api runs'; }
stop() { kill $LAST; wait $LAST; }
try() { # NAME, the service's concurrency until the backup
    mkdir "$W/$1"; cd "$W/$1" || exit 99
    cat > p.flow <<END
treatment main() {
    let build = sh('''touch $PWD/began; until [ -e $PWD/go ]; do sleep .1; done; od -An -N8 -tx8 /dev/urandom''')
    let saved = build | write("app")
    let deploy = build | sh('''cat > $PWD/deployed''', once: true, after: [saved])
}
END
    serve --concurrency "$2"; id=$("$OFFSHOOT" submit p.flow --lease 2s < /dev/null) || exit 99
    [ "$2" = 0 ] || until_ '[ -e began ]'
    stop; cp -a data backup; serve; touch go
    "$OFFSHOOT" submit --run "$id" > /dev/null 2>&1 && cmp -s app deployed || { echo "the original failed"; exit 99; }
    stop; rm -r data; mv backup data; serve
    until_ "api runs/$id | grep -q 'restored backup'"
    timeout 40 "$OFFSHOOT" submit --resume "$id" --wait > /dev/null 2> log; rc=$?
    # A release that asks about the output first must still compare it.
    if grep -q 'may have been saved since' log; then
        timeout 40 "$OFFSHOOT" submit --resume "$id" --again output:saved --wait > /dev/null 2> log; rc=$?
    fi
    stop
}
try begun 1
[ $rc = 4 ] && cmp -s app deployed || { echo "the control, with a run that had begun, failed: $rc $(cat log)"; exit 99; }
try queued 0
echo "expected \`app\` to stay the build that was deployed ($(xargs < deployed)); got $(xargs < app), and exit $rc"
cmp -s app deployed
