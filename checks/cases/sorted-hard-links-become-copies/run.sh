#!/bin/bash
# Hard links that a `sort_by` puts before their first name, or whose first name a `filter` drops, are saved and packed as separate
# copies, though they stay together. Exit 0.
. "$(dirname "$0")/../lib.sh"
mkdir bin; head -c 1000000 /dev/urandom > bin/a-tool; for name in cat ls mv; do ln bin/a-tool bin/$name; done
try() {
    echo "treatment main() { let files = read_files(\"bin/*\") | $1; files | write_files(\"out\"); files | tar() | write(\"out.tar\") }" > p.flow
    rm -rf out; "$OFFSHOOT" run -q p.flow
    echo "$(stat -c %i out/* | sort -u | wc -l) saved and $(($(wc -c < out.tar) / 1000000)) packed"
}
want="1 saved and 1 packed"
got=$(try 'sort_by(f => f.path) | filter(f => f.path != "mv")'); [ "$got" = "$want" ] || { echo "control: $got"; exit 99; }
sorted=$(try 'sort_by(f => len(f.path))'); filtered=$(try 'filter(f => f.path != "a-tool")')
echo "expected one content, $want; got $sorted after the sort, and $filtered after the filter"
[ "$sorted $filtered" = "$want $want" ] || exit 1

# Random groups, of which many are alike, in random orders. Two names must be one file just if they were one in the source.
cat > p.flow <<'F'
treatment main() {
    let files = read_files("in/**") | filter(f => len(f.path) % 4 != 0) | sort_by(f => len(f.path) * 7 % 11) | inside("b")
    files | write_files("saved")
    files | tar() | write("packed.tar")
    sh("tar c .", files: files) | write("given.tar")
}
F
for seed in 1 2 3 4 5; do
    RANDOM=$seed; rm -rf in saved packed given; mkdir -p in/a in/b packed given
    for group in $(seq 30); do
        echo $((RANDOM % 3)) > content
        for name in $(seq $((1 + RANDOM % 5))); do
            folders=(a b b); printf -v path 'in/%s/%s-%s-%0*d' ${folders[RANDOM % 3]} $name $group $((1 + RANDOM % 9)) 0
            ln content $path
        done
        rm content
    done
    "$OFFSHOOT" run -q p.flow && tar xf packed.tar -C packed && tar xf given.tar -C given || exit 2
    for copy in saved packed given; do
        names=$(ls $copy); [ -n "$names" ] && [ "$(cd $copy; cat $names)" = "$(cd in/b; cat $names)" ] || exit 1
        pairs=$(paste <(cd in/b; stat -c %i $names) <(cd $copy; stat -c %i $names) | sort -u)
        for side in 1 2; do
            [ -z "$(cut -f $side <<< "$pairs" | sort | uniq -d)" ] || { echo "seed $seed: the groups of $copy differ"; exit 1; }
        done
    done
done
