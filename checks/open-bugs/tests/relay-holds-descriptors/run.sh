#!/bin/bash
# A background pipeline keeps a lock that each of its stages has closed.
. "$(dirname "$0")/../lib.sh"
try() {
    local script="mkfifo go; exec 8> lock; flock 8; $1 & exec 8>&-; flock -w 5 lock echo free || echo held; echo > go; wait"
    echo "treatment main() { sh('''$script''') | stdout() }" > p.flow; timeout 60 "$OFFSHOOT" run -q p.flow 2> log
}
[ "$(try '(exec 8>&-; sort go | wc > count)')" = free ] || { echo "the control, which closes it for the whole job, failed"; exit 99; }
got=$(try 'sort go 8>&- | wc 8>&- > count')
echo "expected free; got '$got'"; [ "$got" = free ]
