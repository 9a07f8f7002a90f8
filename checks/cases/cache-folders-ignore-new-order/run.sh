#!/bin/bash
# No input's content has changed, but `parser.y` is now newer than `parser.c`. With `cache_folders` both get the times that they had
# before, so `make` doesn't make `parser.c` anew.
. "$(dirname "$0")/../lib.sh"
mkdir src; printf 'out/app: parser.c\n\tmkdir -p out; cp parser.c out/app\nparser.c: parser.y\n\tcp parser.y parser.c\n' > src/Makefile
echo 'treatment main() { sh("make -s; cat out/app", files: read_files("src/*"), cache_folders: ["out"]) | stdout() }' > p.flow
run() { "$OFFSHOOT" run -q p.flow "$@"; }
echo generated > src/parser.y; touch -d '3 days ago' src/parser.y
echo shipped > src/parser.c; touch -d '2 days ago' src/parser.c; first=$(run)
touch -d '1 day ago' src/parser.y; clean=$(run --no-cache)
[ "$first $clean" = "shipped generated" ] || { echo "control: $first $clean"; exit 99; }
got=$(run)
echo "expected 'generated', as with --no-cache; got '$got'"
[ "$got" = generated ]
