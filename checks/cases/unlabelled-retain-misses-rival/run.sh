#!/bin/bash
# On a disk without extended attributes, two runs with `retain` can replace each other's files, and both succeed.
. "$(dirname "$0")/../lib.sh"
mkdir disk mount; bg bindfs -f --xattr-none disk mount; until_ 'mountpoint -q mount'; ln -s mount/out out
try() {
    cat > p.flow <<F
treatment main(at: String, who: String, later: Int) {
    sh('''
        give() { echo \$WHO > new; mv new \$1.ts; }
        touch "\$AT/\$WHO-began"
        until [ -e "\$AT/\$WHO-first" ]; do sleep .1; done; give 0
        until [ -e "\$AT/\$WHO-rest" ]; do sleep .1; done; for n in \$(seq \$LATER); do give \$n; done
    ''', env: { AT: at, WHO: who, LATER: later }, live: true, emit: ["*.ts"], emit_when: "renamed").files | write_files("out"$1)
}
F
    rm -rf at mount/out a b; mkdir at mount/out
    bg "$OFFSHOOT" run -q p.flow at="$W/at" who=a later=3 --state a 2> /dev/null; a=$LAST
    bg "$OFFSHOOT" run -q p.flow at="$W/at" who=b later=0 --state b 2> /dev/null; b=$LAST
    until_ '[ -e at/a-began -a -e at/b-began ]'; sleep 1; touch at/a-first; until_ 'grep a out/0.ts && grep output_acknowledged a/events.jsonl'
    touch at/b-first at/b-rest; wait $b; rb=$?; seen=$(cat out/0.ts)
    touch at/a-rest; wait $a; ra=$?
}
try ""; [ $ra$rb != 00 ] || { echo "control: with no \`retain\`, one should fail"; exit 99; }
try ", retain: 3"; umount -l mount
echo "expected one of the two runs to fail; got exits $ra and $rb, though a's acknowledged 0.ts came to hold '$seen'"
[ $ra$rb != 00 ]
