#!/bin/bash
# A run's standard input is an empty pipe, and a step fails at once. `resume` asks for the same input again, and refuses it for being empty, so the run can never finish.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'END'
treatment main(here: String) {
    stdin() | lines() | unlines() | write("changed")
    sh('''test -e "$HERE/mended"''', env: { HERE: here })
}
END
try() {
    rm -rf state mended changed
    { sleep 1; printf "$1"; } | "$OFFSHOOT" run -q p.flow here="$W" --state state 2> said
    grep -q 'status 1' said || { cat said; exit 99; }
    touch mended
    printf "$1" | "$OFFSHOOT" resume -q state 2> said; rc=$?
    # An empty pipe can't be told from a forgotten input, so a fix may name an option that says which it is.
    option=$(grep -o -- ' `--[a-z-]*' said | head -n 1 | tr -d ' `')
    [ $rc = 0 ] || [ -z "$option" ] || { printf "$1" | "$OFFSHOOT" resume -q state "$option" 2> said; rc=$?; }
}
try 'a\n'; [ $rc = 0 ] && [ "$(cat changed)" = a ] || { echo "control, with one line: exit $rc"; exit 99; }
try ''
echo "expected resume with the same, empty input to succeed; got exit $rc: $(head -n 1 said)"
[ $rc = 0 ] && [ -e changed ] && [ ! -s changed ]
