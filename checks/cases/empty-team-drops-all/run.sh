#!/bin/bash
# `cache drop --team ""`, as with an unset variable, must not empty a local cache, whose entries have no team.
. "$(dirname "$0")/../lib.sh"
echo 'treatment main() { sh("echo it", cache: true) | stdout() }' > p.flow
count() { "$OFFSHOOT" cache list | grep -c result; }
"$OFFSHOOT" run -q p.flow && [ "$(count)" = 1 ] || exit 99
"$OFFSHOOT" cache drop --team ""
echo "expected the entry to stay; got $(count)"
[ "$(count)" = 1 ]
