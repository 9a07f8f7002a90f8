#!/bin/bash
# A variable of `OFFSHOOT_PASS_ENV`, such as `CFLAGS`, changes. `cache: true` rightly misses. But `--reuse` takes the old result,
# and `cache_folders` rebuild nothing, so the old product is saved and cached under the new key, with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
printf 'build/app: Makefile\n\tmkdir -p build; echo $(MODE) > $@\n' > Makefile
export OFFSHOOT_PASS_ENV=MODE
is_fresh() {
    rm -rf .offshoot first
    echo "treatment main() { sh(\"make -s; cat build/app\", files: read_files(\"Makefile\")$1) | stdout() }" > p.flow
    [ "$(MODE=debug "$OFFSHOOT" run -q p.flow --state first)" = debug ] || exit 2
    got=$(MODE=release "$OFFSHOOT" run -q p.flow "${@:2}")
    echo "expected 'release', got '$got': $*"
    [ "$got" = release ]
}
is_fresh ', cache: true' || exit 2
bad=0
is_fresh ', cache: true, cache_folders: ["build"]' || bad=1
is_fresh '' --reuse first || bad=1
exit $bad
