#!/bin/bash
# Replicas' database goes back to a backup from before a run was accepted. Its --key then starts the `once` command again.
. "$(dirname "$0")/../lib.sh"
start_s3; start_postgres runs backup; echo 0123456789abcdef0123 > token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$OFFSHOOT" serve --token-file token --state s3://test/runs --database $POSTGRES/$1 "${@:2}" >> log 2>&1; until_ "curl -s http://127.0.0.1:7410/"; }
stop() { kill -9 $LAST; wait $LAST; } 2> /dev/null
cat > p.flow <<'F'
treatment main(d: String) { sh('''echo charged >> "$D/ledger"''', env: { D: d }, once: true) }
F
submit() { "$OFFSHOOT" submit p.flow d="$W" --key order-17 --wait 2> said || { cat said; exit 99; }; }
serve runs; pg_dump $POSTGRES/runs | psql -Xq $POSTGRES/backup > /dev/null || exit 99; submit; submit
[ "$(wc -l < ledger)" = 1 ] || { echo "the control failed"; exit 99; }
stop; serve backup
"$OFFSHOOT" submit p.flow d="$W/." --key order-17 --wait 2> said
grep -q "used for another request" said || { echo "expected: other parameters are refused; got: $(cat said)"; exit 1; }
"$OFFSHOOT" submit p.flow d="$W" --key order-17 --wait 2> said
grep -q "has forgotten.*s3://test/runs/" said || { echo "expected: the key is refused; got: $(cat said)"; exit 1; }
got=$(wc -l < ledger); echo "expected: the once command runs 1 time; got: $got"; [ $got = 1 ] || exit 1
# Retention frees the key.
stop; serve runs --keep-for 1ms
until_ "curl -s -H 'Authorization: Bearer $(cat token)' http://127.0.0.1:7410/metrics | grep 'runs_expired_total 1'"
stop; serve runs; submit
got=$(wc -l < ledger); echo "expected: a second run once the first has expired; got: $got"; [ $got = 2 ]
