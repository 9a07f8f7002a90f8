#!/bin/bash
# Items each make a file with two names, of which one is dropped. The files have the same bytes, and other times. They are saved
# and packed as one file, with the first one's time. Exit 0.
. "$(dirname "$0")/../lib.sh"
for drop in 'filter(f => f.path != "cache/seed")' 'inside("dist") | under("dist")'; do
    cat > p.flow <<END
treatment make(n: Int) -> Stream<File> {
    sh('''mkdir cache dist; echo same > cache/seed; touch -d 200\$N-06-01 cache/seed; ln cache/seed dist/a\$N; ln cache/seed dist/b\$N''',
        env: { N: n }, keep: ["**"]).files
}
treatment main() {
    let files = range(3) | each(n => make(n)) | $drop
    files | write_files("saved")
    files | tar(times: true) | write("packed.tar")
}
END
    rm -rf saved packed; mkdir packed; "$OFFSHOOT" run -q p.flow && tar xf packed.tar -C packed || exit 99
    for copy in saved packed; do
        got=$(find $copy -type f -printf '%f:%n:%TY\n' | sort | xargs)
        [ "$got" = "a0:2:2000 a1:2:2001 a2:2:2002 b0:2:2000 b1:2:2001 b2:2:2002" ] || { echo "after $drop, $copy has $got"; exit 1; }
    done
done
