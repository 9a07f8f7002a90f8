#!/bin/bash
# A backup is put over a stopped service's data folder as `rsync -a` does it, while a root lives. The run succeeds, and its
# download exits with 0 but lacks every output that was written since.
. "$(dirname "$0")/service.sh"
cat > p.flow <<'F'
treatment main(d: String) {
    let a = exec(["echo", "a"]).stdout | write("out/a")
    let gate = exec(["sh", "-c", "touch $0/began; until [ -e $0/go ]; do sleep .2; done", d], after: [a])
    exec(["echo", "b"], after: [gate]).stdout | write("out/b")
}
F
put_back_changed_files() {
    (cd backup; find . -type f) | while read -r file; do
        cmp -s "backup/$file" "d7001/$file" || { cp -a "backup/$file" new; mv new "d7001/$file"; }
    done
}
send() { submit 7001 p.flow "d=$W/$1" --lease 2s --upload p.flow --key "$@"; }
try() {  # restart or restore
    mkdir "$1"; serve 7001; id=$(send "$1") || exit 2
    until_ "test -e $1/began"; PIDS="$PIDS $(cat "d7001/runs/$id/root.pid")"
    stop $LAST; rm -rf backup; cp -a d7001 backup
    serve 7001; until_ "! cmp {backup,d7001}/runs/$id/state/journal"; stop $LAST
    [ "$1" = restart ] || put_back_changed_files
    serve 7001; touch "$1/go"; send "$1" --download "$1/got" 2> "$1/err"; got=$?
    echo "$1: $(status 7001 "$id"), and the download exits with $got and has: $(ls "$1/got/out" | xargs)"; stop $LAST
}
try restart; [ -e restart/got/out/b ] || exit 2
try restore; [ $got != 0 ] || [ -e restore/got/out/b ]
