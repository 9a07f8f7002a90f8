#!/bin/bash
# A generated file and its source have the same time, so `make` must leave it alone when they are `shared`.
. "$(dirname "$0")/../lib.sh"
mkdir src; printf 'parser.c: parser.y\n\trm -f $@; echo regenerated > $@\n' > src/Makefile; echo shipped > src/parser.c; touch src/parser.y
touch -d '2020-01-01 00:00:00.000' src/Makefile; touch -d '2020-01-01 00:00:00.004' src/parser.*
try() {
    echo "treatment main() { sh('''make -s; cat parser.c''', $1: read_files(\"src/*\"), cache: $2) on engine() | stdout() }" > p.flow
    "$OFFSHOOT" run -q p.flow
}
got=$(try files false); [ "$got" = shipped ] || { echo "control: $got"; exit 99; }
got=$(try shared false)
echo "expected 'shipped' with shared, as in the source's own folder; got '$got'"
[ "$got" = shipped ]
