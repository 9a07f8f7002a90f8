#!/bin/bash
# A build turns an input link, or changes the mode of an input, under a cached stamp. The next run leaves that out.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cat > p.flow <<'END'
treatment main() {
    sh('''make -s; cat config; stat -c %a key''', files: read_files("src/**"), cache_folders: ["build"]) | stdout()
}
END
bad=0
try() {
    rm -rf src .offshoot; mkdir src; echo dev > src/dev; echo prod > src/prod; ln -s dev src/config
    echo key > src/key; chmod 644 src/key
    printf 'build/configured:\n\tmkdir -p build; %s; touch $@\n' "$1" > src/Makefile
    [ "$("$OFFSHOOT" run -q p.flow | xargs)" = "$2" ] || exit 2
    got=$("$OFFSHOOT" run -q p.flow | xargs)
    echo "$1: expected '$2' from the second run too; got '$got'"; [ "$got" = "$2" ]
}
try 'cp prod dev' 'prod 644' || exit 2
try 'ln -sf prod config' 'prod 644' || bad=1
try 'sed -i s/dev/prod/ config' 'prod 644' || bad=1
try 'chmod 600 key' 'dev 600' || bad=1
exit $bad
