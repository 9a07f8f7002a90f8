#!/bin/bash
# A restore forgets a group's running run. A later one has --supersede. The first comes back by its key, and still deploys.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String, n: String) {
    let tests = exec(["sh", "-c", "touch $0/began; until [ -e $0/go ]; do sleep .2; done", d])
    exec(["sh", "-c", "echo $1 >> $0/deployed", d, n], once: true, after: [tests])
}
F
serve 7001 $REPLICA
send() { submit 7001 p.flow "d=$W/$1" "n=$2" --group "$1" --key "$1-$2" "${@:3}"; }
try() {  # restart or restore
    mkdir "$1"; backup; until_ 'api 7001 runs -f'; a=$(send "$1" a) || exit 2
    until_ "test -e $1/began"; "$1"; until_ 'api 7001 runs -f'
    b=$(send "$1" b --supersede) && [ "$(send "$1" a)" = "$a" ] || exit 2
    sleep 4; touch "$1/go"; until_ "has_ended 7001 $a && has_ended 7001 $b"
    got=$(xargs < "$1/deployed"); echo "$1: deployed $got"
    [ "$got" = b ]
}
try restart || exit 2
try restore
