#!/bin/bash
# On a disk without extended attributes, `sed -i` on a retained file fails the run. Elsewhere the file just stays.
. "$(dirname "$0")/../lib.sh"
mkdir disk mount; bg bindfs -f --xattr-none disk mount; until_ 'mountpoint -q mount'
cat > p.flow <<'FLOW'
treatment main(out: String) {
    sh('''
        give() { echo $1 > new; mv new $1.ts; }
        give 0; give 1; until [ -e "$OUT/1.ts" ]; do sleep .1; done
        sleep 1; sed -i s/0/edited/ "$OUT/0.ts"; give 2; give 3
    ''', env: { OUT: out }, live: true, emit: ["*.ts"], emit_when: "renamed").files | write_files(out, retain: 2)
}
FLOW
"$OFFSHOOT" run -q p.flow out="$W/control" || exit 2
"$OFFSHOOT" run -q p.flow out="$W/mount/out"; code=$?; umount -l mount
echo "expected exit 0; got $code"; [ $code = 0 ]
