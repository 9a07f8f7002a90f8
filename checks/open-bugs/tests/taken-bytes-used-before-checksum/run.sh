#!/bin/bash
# `gunzip() | take(n)` reads on to the checksum, but nothing waits for it. Damaged bytes replace a good file, and a `once`
# command gets them with a clean end, before the run fails. Inside a `try`, the file is replaced and the run exits with 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); PIDS=
trap 'for p in $PIDS; do kill $p 2>/dev/null; done; wait; cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
python3 -c '
import gzip
good = gzip.compress(b"pay 100\n" + b"." * 30_000_000, 0)
open("good.gz", "wb").write(good)
open("bad.gz", "wb").write(good.replace(b"pay 100", b"pay 900"))' || exit 2
try() {  # archive, the body
    printf 'treatment main(name: String, at: String) {\n%s\n}\n' "$2" > p.flow; echo old > out
    timeout 15 "$OFFSHOOT" run -q p.flow name="$1" at="$PWD" 2> said; code=$?
    echo "$1, $2: exit $code, out: $(cat out)"
}
# The second half of the download comes a second late.
data="sh('''head -c 1000000 \"\$F\"; sleep 1; tail -c +1000001 \"\$F\"''', env: { F: \"{at}/{name}\" }, repeatable: true) | gunzip()"
pay="sh('''order=\$(cat); echo \"\$order\" > \"\$AT/out\"''', env: { AT: at }, once: true)"
try good.gz "$data | take(8) | $pay" > /dev/null; [ $code = 0 ] && grep -q 100 out || exit 2
try bad.gz "$data | sh('''head -c 8''') | $pay"; [ $code = 1 ] && grep -q old out || exit 2
shows=0
for body in "$data | take(8) | $pay" "$data | take(8) | write(\"out\")" 'read(name) | gunzip() | take(8) | write("out")' \
    'let t = try { read(name) | gunzip() | take(8) | write("out") }; if t.ok {}'; do
    try bad.gz "$body"; grep -q old out || shows=1
done
exit $shows
