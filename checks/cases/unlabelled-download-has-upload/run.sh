#!/bin/bash
# Without extended attributes, the download of a stopped run holds the uploaded files in the folder of its `retain`.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
serve() { bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'; }
cat > p.flow <<'FLOW'
treatment main() {
    sh('''for n in 1 2 3; do echo $n > new; mv new $n.ts; done; exec sleep 300''', live: true, emit: ["*.ts"], emit_when: "renamed").files
        | write_files("out", retain: 2)
}
FLOW
submit() { "$OFFSHOOT" submit p.flow --key k --upload out "$@" 2> said; }
mkdir out; echo old > out/notes; serve; id=$(submit) || exit 2; run=.offshoot/service/runs/$id
until_ "[ -e $run/work/out/3.ts -a ! -e $run/work/out/1.ts ]"; "$OFFSHOOT" submit --cancel $id --wait 2> said
submit --download control; [ "$(ls control/out | xargs)" = "2.ts 3.ts" ] || { cat said; exit 2; }
kill $LAST; wait $LAST; tar cf plain.tar .offshoot; rm -r .offshoot; tar xf plain.tar; serve
submit --download got; got=$(ls got/out | xargs)
echo "expected '2.ts 3.ts'; got '$got'"; [ "$got" = "2.ts 3.ts" ]
