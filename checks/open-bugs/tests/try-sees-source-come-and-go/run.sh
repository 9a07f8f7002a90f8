#!/bin/bash
# Each item reads one optional settings file in a `try`. If that file is added or removed during the run, or before `resume`,
# some items use it and others don't, with exit 0. An edit fails the run. Objects, URLs and globs behave alike.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
cat > p.flow <<'F'
treatment main(path: String, work: String) {
    range(2) | each(n => {
        let nothing = sh("test $N = 0 || until test -e $WORK/go; do sleep .1; done", env: { N: "{n}", WORK: work }) | text()
        let settings = try { read(path + nothing) | count() }
        bytes("{settings.ok}") | write("out{n}")
    }) | count()
}
F
# Takes the path, what is done before the run, and what is done between the two items.
try() {
    rm -rf out? go state www/settings; eval "$2"
    bg "$O" run -q p.flow "path=$1" "work=$W" --state state 2> log; until_ 'test -e out0'
    if [ "${4:-}" ]; then
        "$O" cancel state &> /dev/null; wait $LAST; eval "$3"; touch go; "$O" resume -q state 2> log
    else
        eval "$3"; touch go; wait $LAST
    fi
    got="$? $(cat out0) $(cat out1 2> /dev/null)"
}
judge() { try "${@:2}"; echo "$1: $got"; case $got in "0 true false" | "0 false true") shows=1 ;; esac; }
mkdir www; bg python3 -m http.server 8000 --bind 127.0.0.1 -d www &> /dev/null; until_ 'curl -f 127.0.0.1:8000'
add='echo 1 >> www/settings' remove='rm www/settings' shows=0; export NO_PROXY=127.0.0.1
try www/settings "$add" :; [ "$got" = "0 true true" ] || exit 2
try www/settings "$add" "$add"; grep -q "has changed" log || exit 2
judge "a file is added" www/settings : "$add"
judge "a file is added before resume" www/settings : "$add" resume
judge "a file is removed" www/settings "$add" "$remove"
judge "a URL is removed" http://127.0.0.1:8000/settings "$add" "$remove"
exit $shows
