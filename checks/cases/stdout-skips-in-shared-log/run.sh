#!/bin/bash
# A run prints one verdict a line with `>> log 2>&1`, and its root is killed just before it prints an acknowledged line. `resume` takes an earlier, equal line for that one, and never prints it. Needs strace, which widens that moment.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main() {
    range(8) | each(n => sh('''sleep 0.6; [ $N != 1 ] || echo "hm" >&2; for _ in 1 2 3 4 5; do echo 0; done''', env: { N: n })) | stdout()
}
END
try() {
    rm -rf state log other events; touch log
    bg strace -f -o /dev/null -P "$W/log" -e trace=write -e inject=write:delay_enter=400ms \
        bash -c 'echo $$ > root; exec "$@" >> log 2>> '$1 - "$OFFSHOOT" run p.flow --state state --events events 2> /dev/null
    until_ 'grep output_acknowledged events | grep -q "\"bytes\":[5-7]0"'
    kill -9 "$(cat root)"; wait $LAST 2> /dev/null
    "$OFFSHOOT" resume state >> log 2>> $1 || { cat $1; exit 99; }
    got=$(grep -cx 0 log)
}
try other; [ "$got" = 40 ] || { echo "control, with standard error elsewhere: $got lines"; exit 99; }
try log
echo "expected 40 lines; got $got, with exit 0"
[ "$got" = 40 ]
