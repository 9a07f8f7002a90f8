#!/bin/bash
# An `after` on a checked command is refused if its result goes through a treatment that another call gives the output of an unchecked command.
. "$(dirname "$0")/../lib.sh"
run() { cat > p.flow; out=$(timeout -k 2 10 "$OFFSHOOT" run -q p.flow 2> log); rc=$?; }
run <<'END'
treatment size(data: Stream<Byte>) -> Block<Int> { data | count() }
treatment main() {
    exec(["false"], check: false) | count() | to_json() | stdout()
    exec(["true"], after: [exec(["true"]) | size()])
}
END
[ $rc = 0 ] || { echo "the control gave exit $rc and '$out'"; exit 99; }
run <<'END'
treatment size(data: Stream<Byte>) -> Block<Int> { data | count() }
treatment main() {
    exec(["false"], check: false) | size() | to_json() | stdout()
    exec(["true"], after: [exec(["true"]) | size()])
}
END
echo "expected exit 0; got exit $rc and '$out'"
[ $rc = 0 ]
