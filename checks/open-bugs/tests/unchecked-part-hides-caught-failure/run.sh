#!/bin/bash
# In a `try`, `grep -q` reads the joined logs of a test and of a linter with `check: false`. The test fails. If that takes
# two seconds, the reader counts as passed, and a command deploys, with exit 0. With a checked linter it never does.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
try() {  # the linter's check, how long the test takes to fail, how long the reader takes to start reading
    cat > p.flow <<END
treatment main(at: String) {
    let all = try {
        let logs = concat(sh('''echo PASS; sleep $2; exit 1'''), sh('''echo lint''', check: $1))
        let passed = logs | sh('''sleep $3; grep -q PASS; echo passed''')
        sh('''touch "\$AT/deployed"''', env: { AT: at }, after: [passed])
        passed.stdout
    }
    concat(all.value, bytes("{all.ok}")) | write("out")
}
END
    rm -f out deployed; timeout 15 "$OFFSHOOT" run -q p.flow at="$PWD" || exit 2
    got="$(xargs < out) $(ls deployed 2> /dev/null)"; echo "check: $1, fails after $2 s: $got"
}
try true 2 0; [ "$got" = "false " ] || exit 2
try false 0 2; [ "$got" = "false " ] || exit 2
try false 2 0; [ "$got" = "false " ]
