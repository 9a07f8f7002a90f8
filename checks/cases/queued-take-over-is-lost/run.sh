#!/bin/bash
# A run that a busy standby has taken over waits in its queue, and so is on no list. If that standby is lost too, no other resumes the run.
. "$(dirname "$0")/../lib.sh"
start_s3; start_postgres control busy; echo 0123456789abcdef0123 > token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$OFFSHOOT" serve --data d$1 --listen 127.0.0.1:$1 --token-file token --state s3://test/$2 --database $POSTGRES/$2 --concurrency $3 >> $1.log 2>&1; until_ "curl -s http://127.0.0.1:$1/"; }
lose() { kill -9 $1 $(grep -h . d$2/runs/*/root.pid); wait $1; } 2> /dev/null
cat > p.flow <<'F'
treatment main(d: String, n: String) {
    let saved = "first" | bytes() | write("s3://test/out/{n}-first")
    sh('''touch "$D/$N.began"; until [ -e "$D/go" ]; do sleep .1; done; echo done''', env: { D: d, N: n }, after: [saved]).stdout | write("s3://test/out/{n}")
}
F
submit() { "$OFFSHOOT" submit p.flow d="$W" n=$2 --lease 2s --service http://127.0.0.1:$1 > id || exit 99; until_ "[ -e $2.began ]"; }
# Two sets of services. The first standby of each has a run of its own, and only the control's has a place to spare.
serve 7410 control 2; a1=$LAST; serve 7411 control 2; b1=$LAST; submit 7410 control; submit 7411 other1
serve 7420 busy 2; a2=$LAST; serve 7421 busy 1; b2=$LAST; submit 7421 other2; submit 7420 busy
lose $a1 7410; lose $a2 7420; until_ 'grep "takes over" 7411.log && grep "takes over" 7421.log'
sleep 4; lose $b1 7411; lose $b2 7421; serve 7412 control 9; serve 7422 busy 9; touch go
until_ 's3 GET test/out/control -f && s3 GET test/out/other2 -f'
eventually 'got=$(s3 GET test/out/busy -f)'
echo "expected: the third service finishes the run, which had saved an output; got: ${got:-it never takes that run over}"; [ -n "$got" ]
