#!/bin/bash
# A restore forgets a failed run. It is brought back by its URL, and succeeds. Its key then gives a run that is `invalid`.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String) {
    let tests = exec(["test", "-e", "{d}/pass"])
    exec(["sh", "-c", "echo x >> $0/deployed", d], once: true, after: [tests])
}
F
serve 7001 $REPLICA
send() { submit 7001 p.flow "d=$W/$1" --key "$1" "${@:2}"; }
try() {  # restart or restore
    mkdir "$1"; backup; until_ 'api 7001 runs -f'; id=$(send "$1") || exit 2
    until_ "has_ended 7001 $id"; "$1"; until_ 'api 7001 runs -f'; touch "$1/pass"
    submit 7001 --resume "s3://test/runs/$id" --wait > /dev/null 2>&1 && [ -s "$1/deployed" ] || exit 2
    send "$1" --wait > /dev/null 2>&1; code=$?
    echo "$1: the key gives exit $code, and the run is $(status 7001 "$id")"
    [ $code != 2 ]
}
try restart || exit 2
try restore
