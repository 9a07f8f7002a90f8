#!/bin/bash
# A service's data is backed up with hard links while a run reads an uploaded file, and the run fails as if that had changed.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
cat > p.flow <<FLOW
treatment main(deed: String) {
    read("in") | sh('''
        cd $W/.offshoot/service/runs
        { dd bs=1 count=1 status=none; sh -c "\$DEED" < /dev/null; cat; } | cksum
    ''', env: { DEED: deed }) | stdout()
}
FLOW
head -c 60M /dev/urandom > in; touch -d @1000 in
submit() { "$OFFSHOOT" submit p.flow deed="$1" --upload in --wait 2> said; }
got=$(submit "ln */work/in $W/backup")
[ "$got" = "$(cksum < in)" ] || { echo "expected a success; got $(cat said)"; exit 1; }
edit='for f in */work/in; do echo edited | dd of=$f bs=1M seek=59 conv=notrunc; touch -d @1000 $f; done'
got=$(submit "$edit") || { grep -q 'has changed' said && exit 0; cat said; exit 2; }
[ "$got" = "$(cksum < in)" ] || { echo "expected an edit to fail the run"; exit 1; }
