#!/bin/bash
# A `once` command runs only if the tests in a `try` have ended with status 0. It is refused, as if the build could still fail.
. "$(dirname "$0")/../lib.sh"
accepts() {
    echo "treatment main() {
        let build = exec([\"build\"]).stdout
        let tests = try { build | exec([\"test\"]) }
        if $1 { exec([\"ship\"], once: true) }
    }" > p.flow
    "$OFFSHOOT" check p.flow
}
accepts 'tests.ok' || exit 99
accepts 'tests.status == 0' || exit 1
