#!/bin/bash
# A Makefile builds a library once, by a stamp in one of its `cache_folders`. If a wildcard of `keep` matches that library, every
# run after the first fails for lack of it.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
trap 'cd /; rm -rf "$W"' EXIT
twice() {
    cd "$(mktemp -dp "$W")"; mkdir src; echo 1 > src/a
    printf 'build/app: a build/stamp\n\tcat a build/lib.a >$@\n' > src/Makefile
    printf 'build/stamp:\n\tmkdir -p build; echo lib >build/lib.a; touch $@\n' >> src/Makefile
    cat > p.flow <<FLOW
treatment main() {
    sh("make -s", files: read_files("src/*"), cache_folders: ["build"], keep: ["build/app", "$1"]).files | write_files("out")
}
FLOW
    "$OFFSHOOT" run -q p.flow || exit 2
    "$OFFSHOOT" run -q p.flow
}
twice build/lib.a || exit 2
twice 'build/*.a' || exit 1
