#!/bin/bash
# If a served run's root is killed after a step has failed under `keep_going`, the service's own resume runs that step again, so a flaky test can let the run succeed.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
cat > p.flow <<P
treatment main() {
    range(1) | each(n => sh('''[ -e "$W/tried" ] || { touch "$W/tried"; exit 1; }'''), keep_going: true)
    sh('''until [ -e "$W/go" ]; do sleep .1; done''')
}
P
try() {
    rm -f tried go; id=$("$OFFSHOOT" submit p.flow --key "$1") || exit 99
    until_ "grep -r command_finished .offshoot/service/runs/$id"
    root=$("$OFFSHOOT" status "$id" --json | grep -oE '"pid": ?[0-9]+' | grep -oE -m 1 '[0-9]+')
    kill "-$1" "$root" || exit 99
    touch go; "$OFFSHOOT" submit p.flow --key "$1" --wait 2> said; rc=$?
}
try CONT; [ $rc = 1 ] || { echo "the control gave exit $rc"; exit 99; }
try KILL
echo "expected the failure to stand; got exit $rc"
[ $rc = 1 ]
