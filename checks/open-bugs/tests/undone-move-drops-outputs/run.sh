#!/bin/bash
# A failed run moves to replicas, and succeeds there. With the earlier queue.db put back, its download lacks an output.
. "$(dirname "$0")/service.sh"
start_servers
cat > p.flow <<'F'
treatment main(d: String) {
    let one = "one" | bytes() | write("one")
    let tests = exec(["test", "-e", "{d}/pass"], after: [one])
    exec(["echo", "two"], after: [tests]) | write("two")
    exec(["echo", "printed"], after: [tests]) | stdout()
}
F
try() {  # PORT NAME OPTION...
    mkdir "$2"; serve "$1"; id=$(submit "$1" p.flow "d=$W/$2" --lease 2s --upload p.flow) || exit 2
    until_ "has_ended $1 $id"; stop $LAST; cp "d$1/queue.db" "$2"
    serve "$1" "${@:3}"; touch "$2/pass"; submit "$1" --resume "$id" --wait > /dev/null 2>&1 || exit 2
    stop $LAST; rm -f "d$1"/queue.db*; cp "$2/queue.db" "d$1"; serve "$1"
    submit "$1" --resume "$id" --download "$2/got" > "$2/stdout" 2> /dev/null; code=$?
    got=$(ls "$2/got" | xargs); echo "$2: exit $code, downloaded '$got', stdout '$(api "$1" "runs/$id/stdout")'"; stop $LAST
    [ $code != 0 ] || [ "$got" = "one two" ]
}
try 7001 unmoved || exit 2
try 7002 moved $REPLICA
