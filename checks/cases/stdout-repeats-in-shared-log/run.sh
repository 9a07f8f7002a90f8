#!/bin/bash
# A run prints with `>> log 2>&1`, as under cron or nohup, and its root is killed while it syncs that file. `resume` into the same file prints those lines again. Needs strace, which kills it there.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main(log: String, errors: String) {
    range(4) | each(n => sh('''
        until [ $(grep -c ^pay "$LOG") -ge $N ]; do sleep .1; done
        echo "working on $N" >&2
        until grep -q "working on $N" "$ERRORS"; do sleep .1; done
        echo "pay $N"
    ''', env: { N: n, LOG: log, ERRORS: errors }), width: 1) | stdout()
}
END
try() {
    rm -rf state log other; touch log
    strace -f -b execve -o /dev/null -P "$W/log" -e trace=fdatasync -e inject=fdatasync:signal=KILL:when=3 \
        "$OFFSHOOT" run p.flow log="$W/log" errors="$W/$1" --state state >> log 2>> $1
    [ $? = 137 ] || { echo "the root wasn't killed: $(tail -n 3 $1 | xargs)"; exit 99; }
    "$OFFSHOOT" resume state >> log 2>> $1 || { cat $1; exit 99; }
    got=$(grep '^pay' log | cut -c5- | xargs)
}
try other; [ "$got" = "0 1 2 3" ] || { echo "control, with standard error elsewhere: $got"; exit 99; }
try log
echo "expected the lines 0 1 2 3; got $got, with exit 0"
[ "$got" = "0 1 2 3" ]
