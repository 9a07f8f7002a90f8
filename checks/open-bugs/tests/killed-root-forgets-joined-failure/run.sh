#!/bin/bash
# Two test shards keep going, and their logs are joined. The second fails while the first still runs. If the served run's root is then
# killed, the service's own resume runs the failed shard again, so a flaky test lets the run succeed.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
cat > p.flow <<END
treatment main() {
    range(2) | each(n => sh('''
        if [ \$N = 0 ]; then until [ -e "$W/go" ]; do sleep .1; done; exit; fi
        seq 100000; [ -e "$W/tried" ] || { touch "$W/tried"; exit 1; }
    ''', env: { N: "{n}" }).stdout, width: 2, keep_going: true) | write("$W/log")
}
END
try() {  # SIGNAL
    rm -f tried go; id=$("$OFFSHOOT" submit p.flow --key "$1") || exit 2
    until_ "grep -r command_finished .offshoot/service/runs/$id"; sleep 3
    root=$("$OFFSHOOT" status "$id" --json | grep -oE '"pid": ?[0-9]+' | grep -oE -m 1 '[0-9]+')
    kill "-$1" "$root" || exit 2
    touch go; "$OFFSHOOT" submit p.flow --key "$1" --wait 2> said; rc=$?
}
try CONT; [ $rc = 1 ] || { echo "the control gave exit $rc"; exit 2; }
try KILL
echo "expected the failure to stand; got exit $rc"
[ $rc = 1 ]
