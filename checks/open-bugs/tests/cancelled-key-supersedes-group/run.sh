#!/bin/bash
# A group's second run is cancelled in the queue, and a restore forgets it. Its key brings it back, still cancelled. It has
# never started, but now supersedes the first run, which can't be resumed.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String) {
    exec(["sh", "-c", "touch $0/began; until [ -e $0/go ]; do sleep .2; done; test -e $0/mended", d])
}
F
serve 7001 $REPLICA
send() { submit 7001 p.flow "d=$W/$1" --group "$1" --key "$1-$2"; }
try() {  # restart or restore
    mkdir "$1"; a=$(send "$1" a) || exit 2
    until_ "test -e $1/began"; backup; until_ 'api 7001 runs -f'
    b=$(send "$1" b) && submit 7001 --cancel "$b" > /dev/null || exit 2
    "$1"; until_ 'api 7001 runs -f'
    [ "$(send "$1" b)" = "$b" ] || exit 2
    touch "$1/go"; until_ "has_ended 7001 $a && has_ended 7001 $b"
    echo "$1: $(status 7001 "$a") $(status 7001 "$b")"
    touch "$1/mended"; submit 7001 --resume "$a" --wait
}
try restart || exit 2
try restore || exit 1
