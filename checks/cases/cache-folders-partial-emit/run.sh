#!/bin/bash
# A tool declares each file for `emit` as it makes it, and notes that in one of its `cache_folders`. A second run must give them all.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main(out: String) {
    sh('''mkdir -p notes; for it in a b; do [ -e notes/$it ] || { touch notes/$it $it.js; echo $it.js > "$OFFSHOOT_EMIT"; }; done''',
        cache_folders: ["notes"], emit: ["*.js"], emit_when: "named").files | write_files(out)
}
END
try() { "$OFFSHOOT" run -q p.flow out=$1; got=$(ls $1 | xargs); }
try first; [ "$got" = "a.js b.js" ] || { echo "the first run gave '$got'"; exit 99; }
try second
echo "expected 'a.js b.js'; got '$got'"
[ "$got" = "a.js b.js" ]
