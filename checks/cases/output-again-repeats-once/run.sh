#!/bin/bash
# Each region is deployed with `once`, and then has a smoke test whose report is saved. A service's data folder is restored from a
# backup that is older than the first deployment. The resumed run is refused because an *output* "may have been saved", and no
# `once` command is mentioned. The operator removes the reports and gives the `--again` that it names. That deploys a second time.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef OFFSHOOT_SERVICE=http://127.0.0.1:$((20000 + SRANDOM % 9000))
(umask 077; echo "$OFFSHOOT_SERVICE_TOKEN" > token)
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "$OFFSHOOT_SERVICE/v1/$1"; }
serve() { bg "$OFFSHOOT" serve --data data --token-file ../token --listen "${OFFSHOOT_SERVICE#*//}" >> serve.log 2>&1; until_ 'api runs'; }
stop() { kill $LAST; wait $LAST; }
try() { # NAME, what becomes of the smoke test's output
    mkdir "$W/$1"; cd "$W/$1" || exit 99
    cat > p.flow <<END
treatment main() {
    let build = sh('''touch $PWD/began; until [ -e $PWD/go ]; do sleep .1; done; echo app''')
    items(["eu"]) | each(region => {
        let deploy = sh('''echo deployed >> $PWD/deployments''', once: true, after: [build])
        sh("date +%N", after: [deploy]) $2
    })
}
END
    serve; id=$("$OFFSHOOT" submit p.flow --lease 2s < /dev/null) || exit 99
    until_ '[ -e began ]'; stop; cp -a data backup; serve
    touch go; "$OFFSHOOT" submit --run "$id" > /dev/null 2>&1 || { echo "the original failed"; exit 99; }
    stop; rm -r data; mv backup data; serve
    until_ "api runs/$id | grep -q 'restored backup'"
    # The operator says yes to a question about outputs, having removed them, and no to one about a command that may run only once.
    again=; asked=
    for _ in 1 2 3; do
        timeout 40 "$OFFSHOOT" submit --resume "$id" $again --wait > /dev/null 2>&1 && break
        asked=$(api "runs/$id" | grep -o '"message": *"[^"]*"')
        case $asked in *"only once"*) break ;; esac
        rm -rf reports; again=$(grep -o "\-\-again '[^']*'" <<< "$asked" | tr -d "'" | xargs)
    done
    stop; count=$(wc -l < deployments)
}
try control ''
[ "$count" = 1 ] && [[ $asked == *"only once"* ]] || { echo "the control, with no output, failed: $count, $asked"; exit 99; }
try saved '| write("reports/{region}")'
echo "expected 1 deployment, got $count. The last question was: $asked"
[ "$count" = 1 ]
