#!/bin/bash
# A run prints with `>> log 2>&1`, as under cron or nohup, and its root is killed while it syncs that file. `resume` into the same file prints those lines again. Needs strace, which slows the log's syncs.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main() {
    range(4) | each(n => sh('''sleep 1; echo "working on $N" >&2; echo "pay $N"''', env: { N: n })) | stdout()
}
END
try() {
    rm -rf state log other; touch log
    bg strace -f -o /dev/null -P "$W/log" -e trace=fdatasync -e inject=fdatasync:delay_enter=500ms \
        bash -c 'echo $$ > root; exec "$@" >> log 2>> '$1 - "$OFFSHOOT" run p.flow --state state
    until_ 'grep -q "^pay 2" log'
    kill -9 "$(cat root)"; wait $LAST 2> /dev/null
    "$OFFSHOOT" resume state >> log 2>> $1 || { cat $1; exit 99; }
    got=$(grep '^pay' log | cut -c5- | xargs)
}
try other; [ "$got" = "0 1 2 3" ] || { echo "control, with standard error elsewhere: $got"; exit 99; }
try log
echo "expected the lines 0 1 2 3; got $got, with exit 0"
[ "$got" = "0 1 2 3" ]
