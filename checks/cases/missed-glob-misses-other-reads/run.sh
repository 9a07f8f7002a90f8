#!/bin/bash
# A `try` finds that nothing matches a glob. A matching file then comes, and a step reads it by name or by another glob, with exit 0.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch
trap 'cd /; rm -rf "$W"' EXIT
# Takes the first look and the second. The file comes between them.
looks() {
    rm -rf in out; mkdir in
    cat > p.flow <<F
treatment main() {
    let first = (try { $1 | count() }).ok
    let came = if first { 1 } else { exec(["touch", "$W/in/a"]).status }
    if came == 0 { "{first} {(try { $2 | count() }).ok}" | bytes() | write("out") }
}
F
    "$O" run -q p.flow 2> log; got="$? $(cat out 2> /dev/null)"; echo "$1, then $2: $got"
}
looks 'read_files("in/*")' 'read_files("in/*")'; grep -q "has changed" log || exit 2
for second in 'read("in/a")' 'read_files("./in/*")'; do
    looks 'read_files("in/*")' "$second"; [ "${got% *}" != 0 ] && grep -q "has changed" log || exit 1
done
exit 0
