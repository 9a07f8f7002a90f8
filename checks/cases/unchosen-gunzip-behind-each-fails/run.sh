#!/bin/bash
# A `gunzip` that only an untaken branch reads fails the run on input that isn't gzip, if a `take` is behind it, and an `each`, a `try` or a treatment with several callers is on the way to the `if`.
set -u
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
cat > p.flow <<'END'
treatment pick(is_first: Bool, one: Stream<Byte>, other: Stream<Byte>) -> Stream<Byte> {
    if is_first { one } else { other }
}
treatment main(source: String) {
    let raw = read(source)
    pick(ends_with(source, ".gz"), raw | gunzip(), pick(true, raw, raw)) | take(1) | stdout()
}
END
seq 9 > log; gzip -k log
[ "$("$OFFSHOOT" run -q p.flow source=log.gz)" = 1 ] || exit 2
[ "$("$OFFSHOOT" run -q p.flow source=log)" = 1 ]
