#!/bin/bash
# A link that leads out of an upload dangles at the service, so a glob with `links_to` misses its files, with exit 0.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
mkdir -p src/own common; touch src/own/a.h common/b.h; ln -s ../common src/inc
echo 'treatment main() { read_files("src/*/*.h", links_to: ["common"]) | map(f => f.path) | unlines() | stdout() }' > p.flow
"$OFFSHOOT" run -q p.flow > expected && grep -q b.h expected || exit 99
! "$OFFSHOOT" submit p.flow --upload src --wait > got || cmp expected got
