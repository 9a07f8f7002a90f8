#!/bin/bash
# A failed run moves to replicas, and deploys there. Its old local state still passes for the original, and deploys again.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String) {
    let tests = exec(["test", "-e", "{d}/pass"])
    let deploy = exec(["sh", "-c", "echo x >> $0/deployed", d], once: true, after: [tests])
    exec(["test", "-e", "{d}/smoke"], after: [deploy])
}
F
try() {  # PORT, and what is put back: folder or queue
    mkdir "$2"; serve "$1"; id=$(submit "$1" p.flow "d=$W/$2" --lease 2s --upload p.flow) || exit 2
    until_ "has_ended $1 $id"; stop $LAST; sleep 1.2; cp -a "d$1" "backup$1"
    serve "$1" $REPLICA; touch "$2/pass"; submit "$1" --resume "$id" --wait > /dev/null 2>&1; stop $LAST
    [ -s "$2/deployed" ] || exit 2
    if [ "$2" = folder ]; then rm -rf "d$1"; cp -a "backup$1" "d$1"; else rm -f "d$1"/queue.db*; cp "backup$1/queue.db" "d$1"; fi
    serve "$1"; touch "$2/smoke"; submit "$1" --resume "$id" --wait > /dev/null 2>&1; stop $LAST
    count=$(wc -l < "$2/deployed"); echo "$2: deployed $count times"
    [ "$count" = 1 ]
}
try 7001 folder || exit 2
try 7002 queue
