#!/bin/bash
# Each waiting sink held a descriptor, so an `each` that was wider than the limit ended as `over_limit`, where it could just take longer.
. "$(dirname "$0")/../lib.sh"
try() {  # STEPS NAME
    cat > p.flow <<F
treatment main() {
    let footer = sh('''until [ -e "$W/go" ]; do sleep .1; done; echo end''')
    range(300) | each(n => concat(bytes("{n} "), footer.stdout) | $1, width: 300)
}
F
    rm -rf go out state; bg sh -c 'ulimit -n 256; exec "$@"' - "$OFFSHOOT" run -q p.flow --state state 2> log
    until_ '[ -e state/events.jsonl ] && [ $(grep output_progress state/events.jsonl | grep -o "out/[0-9]*" | sort -u | wc -l) = 300 ] || ! kill -0 $LAST'
    touch go; wait $LAST || { echo "expected exit 0 from $1; got: $(head -n 1 log)"; exit 1; }
    for n in $(seq 0 299); do [ "$(< out/$n$2)" = "$n end" ] || { echo "out/$n$2 is wrong after $1"; exit 1; }; done
}
try 'write("out/{n}")' ''
try 'append("out/{n}")' ''
try 'file("a") | write_files("out/{n}")' /a
