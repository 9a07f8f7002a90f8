#!/bin/bash
# A command that reads a `once` command's output doesn't name it in `waits_for`, from which the page draws the critical path.
. "$(dirname "$0")/../lib.sh"
trial() {  # ONCE
    cat > p.flow <<END
treatment main() {
    let deploy = sh("sleep 1; echo a", once: $1)
    let check = deploy | sh("cat")
}
END
    "$OFFSHOOT" run -q p.flow --state "$1" || exit 2
    got=$(jq -c 'select(.event == "command_started" and .name == "check/sh") | .waits_for' "$1/events.jsonl")
    [[ $got == *deploy* ]]
}
trial false || { echo "the control failed: $got"; exit 2; }
trial true || { echo "expected: it waits for deploy; got: $got"; exit 1; }
