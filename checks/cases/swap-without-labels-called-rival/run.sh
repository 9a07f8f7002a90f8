#!/bin/bash
# On a disk that has neither extended attributes nor change times of its own, a deployment that swaps its finished folder with the live one fails from its second run on, with "another run or program has replaced".
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(w: String, v: String) {
    sh('''cd "$W"; mkdir -p live; mv live tmp; mv next live; mv tmp next''', env: { W: w }, after: [bytes(v) | write("next/app")])
}
F
attempt() { # a folder, and an option of bindfs
    mkdir $1 $1.disk; bindfs --xattr-none ${2-} $1.disk $1 || exit 99
    got=$(cd $1; for v in 1 2 3; do timeout 30 "$OFFSHOOT" run -q ../p.flow w="$PWD" v=$v 2>../said; echo $?; sleep .1; done | xargs); umount -l $1
}
attempt control; [ "$got" = "0 0 0" ] || { echo "control: $got"; exit 99; }
attempt plain --ctime-from-mtime; echo "expected exits 0 0 0; got $got: $(grep error said | cut -c1-90)"; [ "$got" = "0 0 0" ]
