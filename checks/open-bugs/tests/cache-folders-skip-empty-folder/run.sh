#!/bin/bash
# A build makes an empty folder outside its cache_folders, under a cached stamp. The next run lacks the folder.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cat > p.flow <<'END'
treatment main() {
    sh("make -s; tar c --sort=name pkg | tar t", files: read_files("src/**"), cache_folders: ["build"]) | stdout()
}
END
try() {
    rm -rf src .offshoot; mkdir -p src/pkg; echo app > src/pkg/app
    printf 'build/configured:\n\tmkdir -p build; %s; touch $@\n' "$1" > src/Makefile
    first=$("$OFFSHOOT" run -q p.flow | xargs); [[ $first = *spool* ]] || exit 2
    got=$("$OFFSHOOT" run -q p.flow | xargs)
    echo "$1: expected '$first' from the second run too; got '$got'"; [ "$got" = "$first" ]
}
try 'touch pkg/spool' || exit 2
try 'mkdir pkg/spool'
