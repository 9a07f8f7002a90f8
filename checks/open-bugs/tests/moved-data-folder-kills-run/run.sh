#!/bin/bash
# A stopped service's data folder is moved, and the old path is made a link to it two seconds later. That fails a deployment.
. "$(dirname "$0")/service.sh"
cat > p.flow <<'F'
treatment main(d: String) {
    exec(["sh", "-c", "touch $0/began; until [ -e $0/go ]; do sleep .2; done", d], once: true)
}
F
try() {  # restart or move
    mkdir "$1"; serve 7001; id=$(submit 7001 p.flow "d=$W/$1" --lease 2s) || exit 2
    until_ "test -e $1/began"; stop $LAST
    [ "$1" = restart ] || { mv d7001 moved; sleep 2; ln -s moved d7001; }
    serve 7001; touch "$1/go"; until_ "has_ended 7001 $id"
    got=$(status 7001 "$id"); echo "$1: $got"; stop $LAST
    [ "$got" = succeeded ]
}
try restart || exit 2
try move
