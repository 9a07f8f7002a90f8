#!/bin/bash
# A command whose piped input joins `stdin()` or `live` output with an approval's result starts before the answer.
. "$(dirname "$0")/../lib.sh"
try() {
    cat > p.flow <<P
treatment main() { concat($1, approval("go", timeout: 5s) | bytes()) | sh('''touch "$W/started"; cat''') }
P
    echo early | "$OFFSHOOT" run -q p.flow 2> said
}
try 'bytes("early")'; grep -q 'nobody has approved' said && [ ! -e started ] || { echo "the control failed"; exit 99; }
try 'stdin()'
echo "expected no start without an answer; got '$(ls started 2> /dev/null)'"
[ ! -e started ]
