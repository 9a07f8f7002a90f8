#!/bin/bash
# A restore forgets a run and the one that it reused. The very same `submit --key` is refused, and doesn't bring it back.
. "$(dirname "$0")/service.sh"
start_servers
echo 'treatment main() { exec(["date", "+%N"], once: true) | write("receipt") }' > p.flow
serve 7001 $REPLICA
try() {  # plain or reuse
    backup; until_ 'api 7001 runs -f'; first=$(submit 7001 p.flow) || exit 2
    until_ "has_ended 7001 $first"; [ "$1" = plain ] && options= || options="--reuse $first"
    submit 7001 p.flow --key "$1" $options --download "$1-before" || exit 2
    restore; until_ 'api 7001 runs -f'
    submit 7001 p.flow --key "$1" $options --download "$1-after" && cmp "$1"-{before,after}/receipt || return 1
}
try plain || exit 2
try reuse
