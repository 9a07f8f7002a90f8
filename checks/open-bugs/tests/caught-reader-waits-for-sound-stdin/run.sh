#!/bin/bash
# A caught `head` reads an endless `stdin()` behind a text that can't fail, and the run never ends.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
echo head > header
try() {  # the text in front
    cat > p.flow <<END
treatment main() {
    let header = $1
    let data = concat(bytes($2), stdin())
    let result = try { (data | sh("head -2")).stdout }
    concat(result.value, bytes("{result.ok}")) | stdout()
}
END
    while echo y; do sleep .05; done 2> /dev/null | timeout 8 "$OFFSHOOT" run -q p.flow
}
try 'read("header") | text()' 'header' || exit 2
try 'try { read("header") | text() }' 'header.value ?? "none"' || exit 1
