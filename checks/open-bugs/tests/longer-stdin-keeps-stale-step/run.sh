#!/bin/bash
# A `repeatable` command loads `stdin()`, and a report is `after:` it. The input is cut short and the root dies. `resume` is
# given all of it and loads it afresh, but the report is thawed, or takes its checkpoint, and is saved as it was, with exit 0.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); PIDS=
trap 'for p in $PIDS; do kill $p 2>/dev/null; done; wait; cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
until_() { for _ in $(seq 200); do eval "$1" > /dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_TOKEN=a-token-for-this-case-only-0123456789
"$OFFSHOOT" orchestrator --backend local --listen 127.0.0.1:0 > said 2>&1 & PIDS=$!
until_ 'grep "://" said'; url=$(grep -oE '[a-z]+://[^ ]+' said | head -1)
try() {  # folder, whether the loader is repeatable, the report's options, what to wait for, the run's options
    mkdir "$W/$1"; cd "$W/$1" || exit 2
    cat > p.flow <<END
treatment main(at: String) {
    let loaded = stdin() | sh('''cat > "\$AT/table"''', env: { AT: at }, repeatable: $2)
    sh('''
        if ! test -e counted; then wc -l < "\$AT/table"; echo > new; mv new counted; fi
        until test -e "\$AT/go"; do sleep .1; done
    ''', env: { AT: at }, after: [loaded]$3) on engine() | write("report")
}
END
    "$OFFSHOOT" run -q p.flow at="$PWD" --state state --lease 3s "${@:5}" < <(seq 3) 2> said & root=$!
    PIDS="$PIDS $root"; until_ "$4"; sleep .5; kill -9 $root; wait $root 2> /dev/null; PIDS=${PIDS% *}
    seq 10 | timeout 25 "$OFFSHOOT" resume -q state 2>> said & resumed=$!
    until_ '[ "$(grep -c command_started state/events.jsonl)" -ge 4 ]'; touch go; wait $resumed; code=$?
    rows=$(cat report 2> /dev/null); echo "$1: exit $code, the table has $(wc -l < table) rows, the report says $rows"
}
protected='"$OFFSHOOT" status state | grep "1 protected"'
shows=0
try control false '' "$protected" --orchestrator "$url"; [ "$code $rows" = "0 10" ] || exit 2
try thawed true '' "$protected" --orchestrator "$url"; [ "$rows" = 3 ] && shows=1
try checkpoint true ', checkpoint_files: ["counted"]' 'find state/checkpoints-* -type f | grep .'; [ "$rows" = 3 ] && shows=1
exit $shows
