#!/bin/bash
# The very same `submit --key` is refused, if its download went through a link into an uploaded folder.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { read("src") | write("dist/app") }' > p.flow
submit() { "$OFFSHOOT" submit p.flow --key "$1" --upload src --upload build --download . 2> said; }
echo 1 > src; mkdir build dist; submit control && submit control || exit 2
rm -r dist; ln -s build dist; submit k || exit 2
submit k || { echo "expected the same run; got $(cat said)"; exit 1; }
