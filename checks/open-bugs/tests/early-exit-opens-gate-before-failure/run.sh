#!/bin/bash
# `grep -q` reads the output of two test shards, and a `once` deployment is `after:` it. It exits at the first line, and its
# result arrives at once, so the deployment runs and a file is replaced, although the second shard then fails.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
try() {  # the input
    cat > p.flow <<END
treatment main(at: String) {
    let passed = $1 | sh('''grep -q 1''')
    sh('''touch "\$AT/deployed"''', env: { AT: at }, after: [passed], once: true)
    bytes("new") | write("out", after: [passed])
}
END
    rm -f deployed; echo old > out; timeout 15 "$OFFSHOOT" run -q p.flow at="$PWD" 2> said; [ $? = 1 ] || { cat said; exit 2; }
    got="$(cat out) $(ls deployed 2> /dev/null)"; echo "$1: $got"
}
try "range(2) | each(n => sh('''echo 1; sleep 2; [ \$N = 0 ] || echo bad''', env: { N: n })) | parse_json<Int>() | to_json()"
[ "$got" = "old " ] || exit 2
shows=0
for input in "range(2) | each(n => sh('''echo 1; sleep 2; exit \$N''', env: { N: n }))" \
    "concat(bytes(\"1\\n\"), if sh('''sleep 2''').status == 0 { fail(\"the checksum differs\") } else { bytes(\"\") })"; do
    try "$input"; [ "$got" = "old " ] || shows=1
done
exit $shows
