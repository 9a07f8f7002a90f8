#!/bin/bash
# An `after` on the statuses of caught tests is refused. An `unwrap` of something else in a lambda on the way has it
# accepted, and a `once` command deploys after the tests have failed, with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
try() {  # how a name is looked up
    cat > p.flow <<END
let names = ["unit": "Unit tests"]
treatment main(at: String) {
    let tests = items(keys(names)) | each(name => {
        let run = try { sh('''exit 1''') }
        { name: name, passed: run.ok }
    })
    let suites = tests | map(test => $1) | collect()
    sh('''touch "\$AT/deployed"''', env: { AT: at }, after: [suites], once: true)
}
END
    timeout 15 "$OFFSHOOT" run -q p.flow at="$PWD" 2> said; code=$?; echo "$1: exit $code $(ls deployed 2> /dev/null)"
}
try 'names[test.name] ?? test.name'; [ $code = 2 ] || exit 2
try 'unwrap(names[test.name])'
! [ -e deployed ]
