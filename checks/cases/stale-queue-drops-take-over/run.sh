#!/bin/bash
# A run with saved work waits in a full queue. One replica restarts slowly, so the other takes its runs, and is then lost.
# Nobody resumes the run that waits.
. "$(dirname "$0")/../lib.sh"
start_s3; start_postgres control busy; echo 0123456789abcdef0123 > token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$OFFSHOOT" serve --data d$1 --listen 127.0.0.1:$1 --token-file token --state s3://test/$n --database $POSTGRES/$n --concurrency 2 >> $1.log 2>&1; echo $LAST > $1.pid; until_ "curl -s http://127.0.0.1:$1/"; }
end() { kill -9 $(grep -h . "$@"); wait $(cat $1); } 2> said
submit() { port=$1; shift; "$OFFSHOOT" submit --service http://127.0.0.1:$port "$@"; }
occupy() { touch $n-$1.mended; submit $1 p.flow n="$W/$n-$1" --lease 2s > said; until_ "[ -e $n-$1.began ]"; }
runs() { curl -s -H "Authorization: Bearer $(cat token)" http://127.0.0.1:$a/v1/runs$1; }
cat > p.flow <<'F'
treatment main(n: String) {
    let saved = bytes("first") | write("s3://test/out/{file_name(n)}-first")
    sh('''test -e "$N.mended"; touch "$N.began"; until [ -e "$N.go" ]; do sleep .1; done; echo done''', env: { N: n }, after: [saved]) | write("s3://test/out/{file_name(n)}")
}
F
# Two pairs of replicas, each with a run in one of the two places. The run has failed once, and is resumed.
each() { a=7410 b=7411 n=control; eval "$1"; a=7420 b=7421 n=busy; eval "$1"; }
each 'serve $a; serve $b; submit $a p.flow n="$W/$n" --lease 2s > $n.id; until_ "runs /$(cat $n.id) | grep failed"'
each 'occupy $a; occupy $b; touch $n.mended $n.go; submit $a --resume $(cat $n.id) > said || exit 99'
sleep 3; each 'end $a.pid'
each 'until_ "grep \"takes over\" $b.log"; serve $a'
# In the control, the run's turn comes before the standby is lost.
touch control-7410.go; a=7410; until_ "runs /$(cat control.id) | grep succeeded"; sleep 3
each 'end $b.pid d$b/runs/*/root.pid'
each 'until_ "grep \"takes over\" $a.log"; sleep 2; touch $n-$a.go $n-$b.go'
until_ 's3 GET test/out/control -f && s3 GET test/out/busy-7421 -f'
eventually 'got=$(s3 GET test/out/busy -f)'
echo "expected: the surviving service finishes the run; got: ${got:-$(runs /$(cat busy.id) | jq -r '.status + ": " + .message')}"; [ -n "$got" ]
