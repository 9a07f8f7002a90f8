#!/bin/bash
# If a block's result is split over two lines, as `paid` and then `-refund` or as two strings, the first line is dropped, with exit 0.
. "$(dirname "$0")/../lib.sh"
run() { cat > p.flow; out=$(timeout -k 2 10 "$OFFSHOOT" run -q p.flow 2> log); rc=$?; }
run <<'END'
treatment net(paid: Int, refund: Int) -> Block<Int> {
    paid -
    refund
}
treatment main() { net(5, 2) | to_json() | stdout() }
END
[ "$out" = 3 ] || { echo "the control gave exit $rc and '$out'"; exit 99; }
run <<'END'
treatment net(paid: Int, refund: Int) -> Block<Int> {
    paid
    -refund
}
treatment main() { net(5, 2) | to_json() | stdout() }
END
echo "expected a refusal or 3; got exit $rc and '$out'"
[ $rc = 2 ] || [ "$out" = 3 ]
