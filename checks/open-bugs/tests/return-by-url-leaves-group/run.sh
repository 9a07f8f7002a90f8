#!/bin/bash
# A restore forgets a group's run, and a later one deploys. `submit --resume s3://...` brings the first back, and it deploys too.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String, n: String) {
    let tests = exec(["test", "-e", "{d}/pass-{n}"])
    exec(["sh", "-c", "echo $1 >> $0/deployed", d, n], once: true, after: [tests])
}
F
serve 7001 $REPLICA
send() { submit 7001 p.flow "d=$W/$1" "n=$2" --group "$1"; }
try() {  # restart or restore
    mkdir "$1"; touch "$1/pass-new"; backup; until_ 'api 7001 runs -f'
    old=$(send "$1" old) && new=$(send "$1" new) || exit 2
    until_ "has_ended 7001 $old && has_ended 7001 $new"
    "$1"; until_ 'api 7001 runs -f'; touch "$1/pass-old"
    submit 7001 --resume "s3://test/runs/$old" --wait 2>&1 | tail -n 1
    got=$(xargs < "$1/deployed"); echo "$1: deployed $got"
    [ "$got" = new ]
}
try restart || exit 2
try restore
