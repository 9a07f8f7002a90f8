#!/bin/bash
# An `each` of endless `check: false` commands that is piped into a command such as `head` is accepted and never ends.
. "$(dirname "$0")/../lib.sh"
run() { cat > p.flow; out=$(timeout -k 2 10 "$OFFSHOOT" run -q p.flow 2> log); rc=$?; }
run <<'END'
treatment main() { sh("while echo y; do sleep .05; done", check: false) | exec(["head", "-1"]) | stdout() }
END
[ $rc = 0 ] || { echo "the control gave exit $rc and '$out'"; exit 99; }
run <<'END'
treatment main() { range(3) | each(n => sh("while echo y; do sleep .05; done", check: false)) | exec(["head", "-1"]) | stdout() }
END
echo "expected an end or a refusal; got exit $rc and '$out'"
[ $rc = 0 ] || [ $rc = 2 ]
