#!/bin/bash
# A backup has a run as running. It then ends and is resumed, and the backup is restored. A cancel stops the run, but is
# refused with "another service took it over", and the run is shown as `failed`.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String) {
    exec(["sh", "-c", "touch $0/began; until [ -e $0/fail ]; do sleep .2; done; false", d])
}
F
serve 7001 $REPLICA
try() {  # restart or restore
    mkdir "$1"; id=$(submit 7001 p.flow "d=$W/$1") || exit 2
    until_ "test -e $1/began"; backup; touch "$1/fail"; until_ "has_ended 7001 $id"
    rm "$1"/{began,fail}; submit 7001 --resume "$id" > /dev/null || exit 2
    until_ "test -e $1/began"; "$1"; until_ 'api 7001 runs -f'; sleep 2
    submit 7001 --cancel "$id" > /dev/null; got=$?
    until_ "has_ended 7001 $id"; got="$got $(status 7001 "$id")"; echo "$1: $got"
    [ "$got" = "0 cancelled" ]
}
try restart || exit 2
try restore
