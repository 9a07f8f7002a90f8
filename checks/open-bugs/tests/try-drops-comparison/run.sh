#!/bin/bash
# `try { a == b }` is accepted with its `value` unread, and has `ok` though the two differ.
. "$(dirname "$0")/../lib.sh"
try() {
    echo "treatment main(a: Int = 1) { let same = try { $1 }; \"{same.ok}\" | bytes() | stdout() }" > p.flow
    got=$("$OFFSHOOT" run -q p.flow)
}
try 'a == 2 || fail("no")'; [ "$got" = false ] || { echo "the control gave '$got'"; exit 99; }
try 'a == 2'
echo "expected a refusal; got '$got'"
[ "$got" != true ]
