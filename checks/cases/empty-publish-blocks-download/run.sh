#!/bin/bash
# A `publish` or `write_files(retain:)` with an empty stream makes the service refuse the whole download.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo data > in
echo 'treatment main(count: Int) {
    read("in") | write("app")
    range(count) | map(n => "{n}") | publish("progress")
}' > publish.flow
echo 'treatment main(count: Int) {
    read("in") | write("app")
    range(count) | each(n => random_bytes(10, n) | file("{n}")) | write_files("hls", retain: 2)
}' > retain.flow
try() { rm -rf got; timeout 60 "$OFFSHOOT" submit "$1.flow" count="$2" --upload in --download got 2> said && cmp -s in got/app; }
for sink in publish retain; do try $sink 1 || { cat said; exit 99; }; done
failed=0
for sink in publish retain; do try $sink 0 || { echo "$sink: expected app; got $(tail -n 1 said)"; failed=1; }; done
exit $failed
