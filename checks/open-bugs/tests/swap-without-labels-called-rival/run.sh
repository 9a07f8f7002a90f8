#!/bin/bash
# On a disk without extended attributes, a deployment that swaps its finished folder with the live one still fails from its second run on, with "another run or program has replaced".
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(w: String, v: String) {
    sh('''cd "$W"; mkdir -p live; mv live tmp; mv next live; mv tmp next''', env: { W: w }, after: [bytes(v) | write("next/app")])
}
F
attempt() { # the file system
    mkdir $1; mount -t $1 disk $1 || exit 99
    got=$(cd $1; for v in 1 2 3; do timeout 30 "$OFFSHOOT" run -q ../p.flow w="$PWD" v=$v 2>../said; echo $?; sleep .1; done | xargs); umount -l $1
}
attempt tmpfs; [ "$got" = "0 0 0" ] || { echo "control: $got"; exit 99; }
attempt ramfs; echo "expected exits 0 0 0; got $got: $(grep error said | cut -c1-90)"; [ "$got" = "0 0 0" ]
