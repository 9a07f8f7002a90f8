#!/bin/bash
# A group's run is superseded, and the later one deploys. With the earlier queue.db put back, the first deploys unasked.
. "$(dirname "$0")/service.sh"
cat > p.flow <<'F'
treatment main(d: String, n: String) {
    let tests = exec(["sh", "-c", "touch $0/began; until [ -e $0/go-$1 ]; do sleep .2; done", d, n])
    exec(["sh", "-c", "echo $1 >> $0/deployed", d, n], once: true, after: [tests])
}
F
send() { submit "$1" p.flow "d=$W/$2" "n=$3" --group production --supersede --lease 2s; }
try() {  # PORT, and what is put back: folder or queue
    mkdir "$2"; touch "$2/go-new"; serve "$1" --concurrency 0; old=$(send "$1" "$2" old) || exit 2
    stop $LAST; cp -a "d$1" "backup$1"; serve "$1"; until_ "test -e $2/began"
    new=$(send "$1" "$2" new) || exit 2
    until_ "has_ended $1 $new"; [ "$(status "$1" "$old")" = cancelled ] || exit 2
    stop $LAST; touch "$2/go-old"
    if [ "$2" = folder ]; then rm -rf "d$1"; cp -a "backup$1" "d$1"; else rm -f "d$1"/queue.db*; cp "backup$1/queue.db" "d$1"; fi
    serve "$1"; until_ "has_ended $1 $old"
    got=$(xargs < "$2/deployed"); echo "$2: the old run is $(status "$1" "$old"); deployed $got"; stop $LAST
    [ "$got" = new ]
}
try 7001 folder || exit 2
try 7002 queue
