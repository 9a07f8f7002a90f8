#!/bin/bash
# A `live` command in a `try` cuts a feed into segments, and declares each when it is whole. The feed turns out to be damaged while
# a segment is on its way. No part of that may be saved, and the run must succeed. Half of the rounds are on another engine.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main() {
    let recording = try {
        read("feed.gz") | gunzip() | sh('''
            split -d -b 16000000 --filter='cat > new; [ "$(wc -c < new)" != 16000000 ] || mv new "$FILE.ts"'
        ''', live: true, emit: ["*.ts"], emit_when: "renamed")
    }
    recording.files | write_files("out")
    "{recording.ok}\n" | bytes() | stdout()
}
END
# A feed of $1 bytes, followed by $2.
try() {
    { yes | head -c "$1" | gzip -1; printf %s "$2"; } > feed.gz
    rm -rf out .offshoot; mkdir out; ok=$(timeout 60 "$OFFSHOOT" run -q p.flow); rc=$?
    torn=$(find out -name '*.ts' ! -size 16000000c -printf '%f of %s bytes')
}
try 33000000 ""; [ "$rc $ok $torn$(ls out | wc -l)" = "0 true 2" ] || { echo "control, with a sound feed: $rc $ok $torn"; exit 99; }
for round in $(seq 60); do
    [ $round != 31 ] || sed -i 's/"renamed")/& on engine()/' p.flow
    try $((32000000 + (round % 6 + 1) * 1000000)) damage; [ "$rc $ok $torn" = "0 false " ] || break
done
[ $round -gt 30 ] || { echo "control, on the root: exit $rc, ok=$ok, $torn"; exit 99; }
echo "expected exit 0, ok=false and only segments of 16000000 bytes; got exit $rc, ok=$ok and ${torn:-no other}, in round $round"
[ "$rc $ok $torn" = "0 false " ]
