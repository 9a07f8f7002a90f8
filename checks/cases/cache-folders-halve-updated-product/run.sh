#!/bin/bash
# A build adds what has changed to an archive in one of its `cache_folders`, which a wildcard of `keep` matches. The next run gets
# the folder without that archive, so it saves one that has only the changed member, with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
mkdir src
# Runs p.flow with the cache into `out`, and without it into `clean`.
both() {
    rm -rf out clean
    "$OFFSHOOT" run -q p.flow out=clean --no-cache; clean=$?
    "$OFFSHOOT" run -q p.flow out=out; rc=$?
}
program() {
    cat > p.flow <<FLOW
treatment main(out: String) {
    exec(["make", "-s"], files: read_files("src/**"), cache_folders: ["build"], keep: ["$1"]).files | write_files(out)
}
FLOW
}
program 'build/*.a'
printf 'build/stamp: a.o b.o c.o\n\tmkdir -p build; ar rc build/lib.a $?; touch $@\n' > src/Makefile
for f in a b c; do echo 1 > src/$f.o; done
both; [ "$(ar t out/build/lib.a | xargs)" = 'a.o b.o c.o' ] || exit 2
echo 2 > src/c.o
both; [ "$(ar t clean/build/lib.a | xargs)" = 'a.o b.o c.o' ] || exit 2
got=$(ar t out/build/lib.a | xargs)
echo "expected 'a.o b.o c.o'; the second run gave '$got' and exit $rc"
[ $rc != 0 ] || [ "$got" = 'a.o b.o c.o' ]
