#!/bin/bash
# A Makefile patches a source in place, and notes that with a stamp in one of its `cache_folders`. The next run gets the stamp
# beside the unpatched source, so it builds without the patch and exits with 0, though nothing has changed. A clean build, and a
# folder of your own, are both right.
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
program build/app
printf 'build/app: build/patched lib.c\n\tcp lib.c $@\nbuild/patched: fix.sed\n\tmkdir -p build; sed -i -f fix.sed lib.c; touch $@\n' > src/Makefile
echo s/unsafe/fixed/ > src/fix.sed; sleep .1; echo unsafe > src/lib.c
both; [ "$(cat out/build/app)" = fixed ] || exit 2
both; [ "$(cat clean/build/app)" = fixed ] || exit 2
echo "expected 'fixed'; the second run gave '$(cat out/build/app)' and exit $rc"
[ $rc != 0 ] || cmp -s out/build/app clean/build/app
