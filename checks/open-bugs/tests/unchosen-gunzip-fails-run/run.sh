#!/bin/bash
# A `gunzip` that only an untaken branch reads fails the run on plain input, if a `take` is behind the `if`.
OFFSHOOT=$(realpath "$OFFSHOOT"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
cat > p.flow <<'END'
treatment main(source: String) {
    let raw = read(source)
    let unpacked = raw | gunzip()
    let data = if ends_with(source, ".gz") { unpacked } else { raw }
    data | lines() | take(1) | unlines() | stdout()
}
END
seq 9 > log; gzip -k log
[ "$("$OFFSHOOT" run -q p.flow source=log.gz)" = 1 ] || exit 2
sed 's/ | take(1)//' p.flow > all.flow
[ "$("$OFFSHOOT" run -q all.flow source=log)" = "$(seq 9)" ] || exit 2
got=$("$OFFSHOOT" run -q p.flow source=log); rc=$?
echo "expected exit 0 and 1; got exit $rc and $got"
[ "$rc $got" = "0 1" ]
