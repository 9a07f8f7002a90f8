#!/bin/bash
# On a scratch disk without its reserve, output doesn't wait for ever for the status of a command that only its reader would stop.
. "$(dirname "$0")/../lib.sh"
mkdir disk; mount -t tmpfs -o size=8m disk disk || exit 99
expect() {  # a name, the run's status and output, and a call that gives lines
    echo "treatment main() { let line = $3 | lines() | first(); \"{line}\" | bytes() | write(\"$1.out\") }" > "$1.flow"
    timeout 150 "$OFFSHOOT" run -q "$1.flow" --scratch disk --events "$1.events" 2> "$1.said"
    got="$(tail -n 1 "$1.events" | grep -o '"status":"[a-z_]*' | cut -d'"' -f4) $(cat "$1.out" 2> /dev/null)"
    [ "$got" = "$2" ] || echo "$3: expected '$2'; got '$got': $(head -n 1 "$1.said")" >> wrong
}
bg expect printed 'over_limit ' "sh('''echo 7; sleep 601''', check: false)"
bg expect emitted 'over_limit ' "sh('''echo 7 > n; echo n > \$OFFSHOOT_EMIT; sleep 601''', check: false, emit: [\"n\"], emit_when: \"named\").files | take(1) | each(it => it.data)"
bg expect bounded 'succeeded 7' "sh('''echo 7; sleep 65''', check: false, timeout: 10m)"
wait; umount -l disk
[ ! -e wrong ] || { cat wrong; exit 1; }
