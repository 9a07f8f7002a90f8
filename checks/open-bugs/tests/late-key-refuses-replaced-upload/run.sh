#!/bin/bash
# The very same `submit --key` is refused, if its download has replaced an uploaded file and the upload has expired.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { read("in/code") | write("in/app") }' > p.flow
submit() { "$OFFSHOOT" submit p.flow --key k --upload in --download . 2> said; }
mkdir in; echo new > in/code; echo old > in/app; submit && submit || exit 2
rm .offshoot/service/uploads/*
submit || { echo "expected the same run; got $(cat said)"; exit 1; }
