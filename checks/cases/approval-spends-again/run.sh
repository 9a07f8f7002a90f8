#!/bin/bash
# After a restore, a run is resumed with `--again`, as the manual says. It first waits for an approval, and its next root lacks that
# option. So once it is approved, it fails and asks for `--again`.
. "$(dirname "$0")/../lib.sh"
. "$HERE/service.sh"
echo 'treatment main() { exec(["true"], once: true, after: [approval("production")]) }' > p.flow
try() {  # CONDITION_FOR_THE_ANSWER
    PORT=$((PORT + 1)); serve; id=$(submit p.flow --lease 2s); until_ '[ "$(status $id)" = waiting ]'
    stop $LAST; mv data$PORT backup$PORT; cp -a backup$PORT data$PORT; serve; until_ "has_ended $id"
    submit --resume "$id" --again exec > /dev/null || exit 99; until_ "$1"
    submit --approve "$id" > /dev/null || exit 99; until_ "has_ended $id"
    got="$(status "$id"): $(message "$id")"; stop $LAST; [[ $got == succeeded* ]]
}
try true || { echo "the control, which is approved at once: $got"; exit 99; }
try '[ "$(status $id)" = waiting ]'; verdict=$?
echo "expected the approved run to succeed; got: $got"; [ $verdict = 0 ]
