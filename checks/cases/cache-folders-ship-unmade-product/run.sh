#!/bin/bash
# A commit renames the product in its Makefile, while `keep` still names the old one in full, inside one of the `cache_folders`. A
# clean build fails for that. This one saves the product of the earlier commit, with exit 0.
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
printf 'build/app: main.c\n\tmkdir -p build; cp main.c $@\n' > src/Makefile; echo 'version 1' > src/main.c
both; [ "$(cat out/build/app)" = 'version 1' ] || exit 2
echo 'version 2' > src/main.c
both; [ "$(cat out/build/app)" = 'version 2' ] || exit 2
sed -i s/app/server/ src/Makefile; echo 'version 3' > src/main.c
both; [ $clean = 1 ] || exit 2
echo "expected a failure, as without the cache; version 3 gave '$(cat out/build/app)' and exit $rc"
[ $rc != 0 ]
