#!/bin/bash
# The copy that `offshoot shell` opens has lost hard links, folders' modes and the targets of absolute links.
. "$(dirname "$0")/../lib.sh"
echo "treatment main() { sh('''echo a > a; ln a b; mkdir -m 555 ro; ln -s \$PWD/a abs; exit 1''') }" > p.flow
"$OFFSHOOT" run -q p.flow --state state 2> said
[ "$("$OFFSHOOT" shell state -- cat b 2> said)" = a ] || exit 99
got=$("$OFFSHOOT" shell state -- sh -c 'stat -c %h a; stat -c %a ro; cat abs' 2> said | xargs)
echo "expected 2 555 a; got $got"; [ "$got" = "2 555 a" ]
