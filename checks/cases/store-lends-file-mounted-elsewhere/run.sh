#!/bin/bash
# A container that outlives its command, and has one of that command's input files mounted by itself, can overwrite that input of
# a later run.
. "$(dirname "$0")/../lib.sh"
mkdir src; head -c 2M /dev/zero > src/assets; echo source > src/page; touch mounted; mkfifo asks
cat > job <<END
read -r file < asks; mount --bind "\$file" mounted; touch began
until [ -e second ]; do sleep .1; done; echo edited > mounted; touch ended
END
cat > p.flow <<END
treatment main(script: String) { exec(["sh", "-c", script], files: read_files("src/**")) on engine() | stdout() }
END
try() {
    rm -f began second ended; bg unshare -m sh job
    "$OFFSHOOT" run -q p.flow "script=echo \$PWD/page > $W/asks; until [ -e $W/began ]; do sleep .1; done" "$@" || exit 99
    got=$("$OFFSHOOT" run -q p.flow "script=touch $W/second; until [ -e $W/ended ]; do sleep .1; done; cat page" "$@")
}
try --no-cache; [ "$got" = source ] || { echo "control, with --no-cache: $got"; exit 99; }
try
echo "expected the second run to read 'source'; got '$got'"
[ "$got" = source ]
