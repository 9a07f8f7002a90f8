#!/bin/bash
# What a `check: false` or `repeatable` command gives after a full scratch disk has refused it a write is never used, however long it runs on.
. "$(dirname "$0")/../lib.sh"
mkdir disk; mount -t tmpfs -o size=8m disk disk || exit 99
try() {  # a call, which gives lines
    echo "treatment main() { let line = $1 | lines() | first(); \"{line}\" | bytes() | write(\"out\") }" > p.flow
    rm -f out; timeout 100 "$OFFSHOOT" run -q p.flow --scratch disk --events events 2> said
    got="$(tail -n 1 events | grep -o '"status":"[a-z_]*' | cut -d'"' -f4) $(cat out 2> /dev/null)"; rm -f events
}
count='seq 3000000 | sort -u -S 4M | wc -l'
verdict=0
expect() { try "$2"; [ "$got" = "$1" ] || { echo "$2: expected '$1'; got '$got': $(head -n 1 said)"; verdict=1; }; }
expect 'succeeded 7' "sh('''echo 7; sleep 3''', check: false)"
expect 'over_limit ' "sh('''$count || { sleep 3; false; }''', check: false)"
expect 'over_limit ' "sh('''$count || yes''', check: false)"
expect 'over_limit ' "sh('''$count > n || true; echo n > \$OFFSHOOT_EMIT; sleep 3; false''', check: false, emit: [\"n\"], emit_when: \"named\").files | take(1) | each(it => it.data)"
umount -l disk; exit $verdict
