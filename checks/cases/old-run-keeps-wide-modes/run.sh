#!/bin/bash
# 0.4.0 took a file's mode as it was if it couldn't read its ACL, and its state doesn't say whether it met one. So only it may finish.
. "$(dirname "$0")/../lib.sh"
OLD=${OFFSHOOT_616DB0AB:-}; [ -x "$OLD" ] || exit 99
mkdir in; echo text > in/file
trial() {  # NAME BODY
    echo "treatment main() { $2; read(\"$1.gate\") | write(\"$1.passed\") }" > "$1.flow"
    "$OLD" run -q "$1.flow" --state "$1.state" 2> said; [ $? = 1 ] || { cat said; exit 99; }
    touch "$1.gate"; "$OFFSHOOT" resume -q "$1.state" 2> said; code=$?
    [ $code = 2 ] && grep -q 'has changed since: `read_files` beside' said ||
        { echo "expected a refusal of $1; got exit $code: $(cat said)"; exit 1; }
    "$OLD" resume -q "$1.state" || { echo "expected 0.4.0 to finish $1"; exit 1; }
}
trial sink 'read_files("in/*") | write_files("out")'
trial command 'exec(["true"], files: read_files("in/*"))'
