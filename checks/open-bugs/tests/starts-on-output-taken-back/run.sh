#!/bin/bash
# An `each` starts a command on output that a caught command then takes back.
. "$(dirname "$0")/../lib.sh"
attempt() {
    rm -f ran; cat > p.flow <<P
treatment main() {
    let t = try { sh("$1") | lines() | map(line => "{to_int(line)}") | unlines() | exec(["cat"]) }
    if t.ok {}
    t.stdout | lines() | each(n => exec(["touch", "$W/ran"]).stdout) | stdout()
}
P
    "$OFFSHOOT" run p.flow -q --timeout 60s || exit 99
}
attempt 'echo bad'; [ ! -e ran ] || exit 99
attempt 'echo 1; sleep 3; echo bad'
echo "expected no command to start on output that is taken back"; [ ! -e ran ]
