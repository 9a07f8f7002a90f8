#!/bin/bash
# A restore forgets a waiting run of 0.3.0. Its key brings it back on this release, despite --releases, which fails it.
# Needs 0.3.0 in $OFFSHOOT_25E31CF.
. "$(dirname "$0")/service.sh"
OLD=${OFFSHOOT_25E31CF:-}; [ -x "$OLD" ] || exit 2
start_servers
cat > p.flow <<'F'
treatment main() { sh('''echo deployed | head -n 1''', once: true, after: [approval("production")]) | stdout() }
F
send() { submit 7001 p.flow --key "$1" --lease 2s; }
try() {  # restart or restore
    PROGRAM=$OLD serve 7001 $REPLICA --releases releases; old=$LAST; backup; until_ 'api 7001 runs -f'
    id=$(send "$1") || exit 2
    until_ "[ \$(status 7001 $id) = waiting ]"; stop $old; "$1"; serve 7001 $REPLICA --releases releases
    [ "$(send "$1")" = "$id" ] || exit 2
    until_ "[ \$(status 7001 $id) = waiting ] || has_ended 7001 $id"; submit 7001 --approve "$id" --wait > /dev/null 2>&1
    got=$(status 7001 "$id"); echo "$1: $got"; stop $LAST
    [ "$got" = succeeded ]
}
try restart || exit 2
try restore
