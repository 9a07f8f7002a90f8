#!/bin/bash
# A run prints one verdict a line with `>> log 2>&1`, and its root is killed just before it prints an acknowledged line. `resume` takes an earlier, equal line for that one, and never prints it. Needs strace, which kills it there.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main(log: String, errors: String) {
    range(8) | each(n => sh('''
        until [ $(grep -cx 0 "$LOG") -ge $((5 * N)) ] || [ -e "$LOG.resumed" ]; do sleep .1; done
        [ $N != 1 ] || { echo "hm" >&2; until grep -q hm "$ERRORS"; do sleep .1; done; }
        printf '%s\n' 0 0 0 0 0
    ''', env: { N: n, LOG: log, ERRORS: errors }), width: 1) | stdout()
}
END
try() {
    rm -rf state log* other; touch log
    strace -f -b execve -o /dev/null -P "$W/log" -e trace=write -e inject=write:error=EINTR:signal=KILL:when=6 \
        "$OFFSHOOT" run p.flow log="$W/log" errors="$W/$1" --state state >> log 2>> $1
    [ $? = 137 ] || { echo "the root wasn't killed: $(tail -n 3 $1 | xargs)"; exit 99; }
    touch log.resumed
    "$OFFSHOOT" resume state >> log 2>> $1 || { cat $1; exit 99; }
    got=$(grep -cx 0 log)
}
try other; [ "$got" = 40 ] || { echo "control, with standard error elsewhere: $got lines"; exit 99; }
try log
echo "expected 40 lines; got $got, with exit 0"
[ "$got" = 40 ]
