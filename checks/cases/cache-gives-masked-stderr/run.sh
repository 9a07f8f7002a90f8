#!/bin/bash
# A command has no secret, but its run has one. Through the cache or --reuse, a run without that secret gets *** in the
# command's saved `stderr`. The other way round, the secret isn't masked.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
program() {
    cat > p.flow <<F
treatment main(password: Option<Secret>, code: Int = 0) {
    let build = sh('''cat in >&2''', files: read_files("in")$1)
    build.stderr | write("out")
    sh('''sleep "\$CODE"; exit "\$CODE"''', env: { PGPASSWORD: password, CODE: code }, after: [build])
}
F
}
echo 'including src/postgres.h' > in; bad=0
try() { rm -f out; PW=postgres "$OFFSHOOT" run -q p.flow "$@"; }
expect() { [ "$(cat out)" = "$2" ] || { echo "$1: expected '$2'; got '$(cat out)'"; bad=1; }; }
program ', cache: true'
try --cache plain && try --cache plain && cmp in out || exit 2
try --cache masked password=env:PW || exit 2; masked=$(cat out)
try --cache masked || exit 2; expect 'a hit with no secret' "$(cat in)"
try --cache plain password=env:PW || exit 2; expect 'a hit with the secret' "$masked"
program ''
try password=env:PW code=1 --state failed 2> /dev/null; [ $? = 1 ] || exit 2
try --reuse failed || exit 2; expect 'reused with no secret' "$(cat in)"
exit $bad
