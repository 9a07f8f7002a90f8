#!/bin/bash
# An uploaded link dangles in the fixed folders of an optional glob, which then misses its files, with exit 0.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { read_files("src/patches/*", optional: true) | map(f => f.path) | unlines() | stdout() }' > p.flow
mkdir src common; touch common/fix; ln -s ../common src/patches
[ "$("$OFFSHOOT" run -q p.flow)" = fix ] && [ "$("$OFFSHOOT" submit p.flow --upload src --upload common --wait 2> said)" = fix ] || exit 2
got=$("$OFFSHOOT" submit p.flow --upload src --wait 2> said) || exit 0
echo "expected a refusal, or 'fix'; got '$got'"; [ "$got" = fix ]
