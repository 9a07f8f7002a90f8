#!/bin/bash
# A build installs under HOME or TMPDIR with cached stamps, and packs that. The next run packs only what changed.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cat > p.flow <<'END'
treatment main(place: String) {
    sh('''make -s DESTDIR="${!PLACE}/stage"; tar c -C "${!PLACE}/stage" .''',
        files: read_files("src/**"), env: { PLACE: place }, cache_folders: ["build"]) | write("app.tar")
}
END
mkdir src
printf 'all: build/a.ok build/b.ok\nbuild/%%.ok: %%.txt\n\tmkdir -p build $(DESTDIR); cp $< $(DESTDIR); touch $@\n' > src/Makefile
build() { "$OFFSHOOT" run -q p.flow place="$1" && tar xOf app.tar | sort | xargs; }
try() {
    rm -rf .offshoot; echo a > src/a.txt; echo b > src/b.txt
    [ "$(build "$1")" = "a b" ] || exit 2
    echo b2 > src/b.txt; got=$(build "$1") || exit 2
    echo "staged in \$$1: expected 'a b2'; got '$got'"; [ "$got" = "a b2" ]
}
bad=0
try PWD || exit 2
try HOME || bad=1
try TMPDIR || bad=1
exit $bad
