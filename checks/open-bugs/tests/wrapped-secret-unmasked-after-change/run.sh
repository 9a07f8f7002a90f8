#!/bin/bash
# A saved output holds a secret in base64 with line ends. After a `resume` with another value, the log shows the first.
set -u
W=$(mktemp -d); cd "$W" || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
first=$(echo first | sha256sum | cut -c1-64)
is_hidden() {  # the encoder
    rm -rf .offshoot
    cat > p.flow <<END
treatment main(word: Secret) {
    let login = sh('''echo "user:\$WORD" | $1 > config''', env: { WORD: word }, keep: ["config"], once: true)
    sh('''base64 -d config >&2; false''', files: login.files, env: { WORD: word })
}
END
    printf %s "$first" > word; "$OFFSHOOT" run -q p.flow word=file:word 2> said
    ! grep -q "$first" said || exit 2
    printf second-one > word; "$OFFSHOOT" resume .offshoot/runs/* > said 2>&1
    grep -q user: said || exit 2
    ! grep -q "$first" said
}
is_hidden 'base64 -w0' || exit 2
is_hidden base64 || exit 1
