#!/bin/bash
# A service keeps its runs' states in a bucket. It is stopped, its data folder is replaced by a backup, and it is started again. Its
# roots work on meanwhile, as they do whenever it stops. One that is in a commit reads the backup's journal, sends nothing of the
# commit to the bucket, and takes it for saved. So a `once` command runs twice, or an acknowledged output is made again.
# The control kills the roots just before the restore.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_SERVICE_TOKEN=0123456789abcdef0123456789abcdef OFFSHOOT_SERVICE=http://127.0.0.1:$((20000 + SRANDOM % 9000))
(umask 077; echo "$OFFSHOOT_SERVICE_TOKEN" > token)
api() { curl -sf -m 10 -H "Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN" "$OFFSHOOT_SERVICE/v1/$1"; }
serve() {
    bg "$OFFSHOOT" serve --data data --state "s3://test/${PWD##*/}" --token-file ../token --listen "${OFFSHOOT_SERVICE#*//}" >> serve.log 2>&1
    until_ 'api runs'
}
stop() { kill $LAST; wait $LAST; }
start_s3
try() {
    mkdir "$W/$1"; cd "$W/$1" || exit 99
    for once in true false; do cat > $once.flow <<END
treatment main(n: Int) {
    let first = bytes("first") | write("out/{n}/first")
    let gate = sh('''touch $PWD/began-\$N; until [ -e $PWD/go ]; do sleep .1; done''', env: { N: n }, after: [first])
    range(12) | each(i => sh('''echo \$N-\$I >> $PWD/starts-$once; [ \$I != 1 ] || until [ -e $PWD/go-on ]; do sleep .05; done; date +%N''', env: { I: i, N: n }, once: $once, after: [gate]) | write("out/{n}/{i}"))
}
END
    done
    serve
    for n in $(seq 16); do "$OFFSHOOT" submit "$([ "$n" -le 8 ] && echo true || echo false).flow" "n=$n" --lease 4s < /dev/null > /dev/null || exit 99; done
    until_ '[ $(ls began-* | wc -l) = 16 ]'
    stop; cp -a data backup 2> /dev/null
    touch go; until_ '[ $(cat starts-* | wc -l) = 32 ]'
    touch go-on; until_ '[ $(cat starts-* | wc -l) -ge 56 ]'
    [ "$1" = control ] && kill -9 $(awk '{ print $1 }' data/runs/*/root.pid) 2> /dev/null
    # A root may make the folder again between the two.
    until mv data "newer-$SRANDOM"; mv -T backup data 2> /dev/null; do :; done
    serve; for _ in $(seq 45); do [ "$(api runs | grep -o '"finished_at": *[0-9]' | wc -l)" = 16 ] && break; sleep 1; done
    twice=$(sort starts-true | uniq -d | wc -l); diverged=$(api runs | grep -o '"status": *"diverged"' | wc -l)
    stop
}
try control; [ "$twice $diverged" = "0 0" ] || { echo "the control failed: $twice ran twice, $diverged diverged"; exit 99; }
for round in 1 2 3; do try "live-$round"; [ "$twice" = 0 ] || break; [ "$diverged" = 0 ] || break; done
echo "expected no \`once\` command to run twice, and no run to diverge; $twice ran twice, and $diverged diverged"
[ "$twice $diverged" = "0 0" ]
