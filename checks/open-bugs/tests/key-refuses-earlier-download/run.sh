#!/bin/bash
# An upload has come to hold its run's download. A repeat that doesn't say where that went is refused as "another upload".
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { read("project/src") | write("app") }' > p.flow
submit() { "$OFFSHOOT" submit p.flow --key k --upload project "$@" 2> said; }
mkdir project; echo 1 > project/src; submit --download project/got && submit --download project/got || exit 2
submit --wait || { echo "expected the same run; got $(cat said)"; exit 1; }
