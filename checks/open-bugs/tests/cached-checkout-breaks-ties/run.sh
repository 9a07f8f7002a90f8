#!/bin/bash
# With `cache: true`, a source that has the same time as a file generated from it is dated later, so `make` generates that again.
. "$(dirname "$0")/../lib.sh"
mkdir src; printf 'parser.c: parser.y\n\trm -f $@; echo regenerated > $@\n' > src/Makefile; echo shipped > src/parser.c; touch src/parser.y
touch -d '2020-01-01 00:00:00.000' src/Makefile; touch -d '2020-01-01 00:00:00.004' src/parser.*
try() {
    echo "treatment main() { sh('''make -s; cat parser.c''', $1: read_files(\"src/*\"), cache: $2) on engine() | stdout() }" > p.flow
    "$OFFSHOOT" run -q p.flow
}
got=$(try files false); [ "$got" = shipped ] || { echo "control: $got"; exit 99; }
got=$(try files true)
echo "expected 'shipped' with cache: true, as in the source's own folder; got '$got'"
[ "$got" = shipped ]
