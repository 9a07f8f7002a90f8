#!/bin/bash
# Hits that are dropped from the cache while one command reads them all are found to be lost one at a time.
. "$(dirname "$0")/../lib.sh"
HITS=16
start_s3
# 2 MiB, in which each line has its part and its attempt.
echo 'seq 1000001 1131072 | sed "s/^/$(printf "%03d %03d" "$1" "$2") /"' > part
{
    echo 'treatment main() {'
    for n in $(seq "$HITS"); do
        echo "let p$n = sh('''echo >> $W/ran.$n; sh $W/part $n \$(wc -l < $W/ran.$n)''', cache: true).stdout"
    done
    echo "concat($(seq -s, -f p%g "$HITS"))"
    echo "| sh('''echo >> $W/read; until [ -e $W/go ]; do sleep .1; done; cat''') on engine() | write(\"out\") }"
} > p.flow
run() { "$OFFSHOOT" run -q p.flow --cache s3://test/cache --timeout 200s --memory 64MiB "$@" 2> said; }
touch go; run || { cat said; exit 99; }
rm go read out
bg run --events events
until_ '[ -e read ] && [ "$(grep -c "outcome.:.cached" events)" = "$HITS" ]'
"$OFFSHOOT" cache drop --all --cache s3://test/cache > /dev/null || exit 99
touch go; wait "$LAST" || { cat said; echo "WORSE THAN KNOWN: the run failed"; exit 98; }
for n in $(seq "$HITS"); do
    sh part "$n" "$(wc -l < "ran.$n")"
done | cmp - out || { echo "WORSE THAN KNOWN: the output isn't that of each command's last attempt"; exit 98; }
starts=$(wc -l < read) reruns=$(($(cat ran.* | wc -l) - HITS))
echo "expected one loss to cost one more start of each; the reader started $starts times, and the $HITS commands $reruns times"
[ "$starts" -le 2 ] && [ "$reruns" -le "$HITS" ]
