#!/bin/bash
# A service accepts a run, which waits in its queue. The machine is lost. The standby finishes the running run, and never hears of the other.
. "$(dirname "$0")/../lib.sh"
start_s3; start_postgres runs; echo 0123456789abcdef0123 > token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$OFFSHOOT" serve --data d$1 --listen 127.0.0.1:$1 --token-file token --state s3://test/runs --database $POSTGRES/runs --concurrency 1 >> $1.log 2>&1; until_ "curl -s http://127.0.0.1:$1/"; }
cat > p.flow <<'F'
treatment main(d: String, n: String) { sh('''touch "$D/began"; until [ -e "$D/go" ]; do sleep .1; done; echo done''', env: { D: d }) | write("s3://test/{n}") }
F
serve 7411; serve 7410
for n in control queued; do "$OFFSHOOT" submit p.flow d="$W" n=$n --lease 2s > $n.id || exit 99; done
until_ '[ -e began ]'; sleep 3; { kill -9 $LAST $(grep -h . d7410/runs/*/root.pid); wait $LAST; } 2> said; rm -r d7410; touch go
until_ 's3 GET test/control -f'
eventually 'got=$(s3 GET test/queued -f)'
echo "expected: the standby runs it; got: ${got:-no output}, and $(grep -c $(cat queued.id) 7411.log) lines of its log name the run"; [ -n "$got" ]
