#!/bin/bash
# A service of the first 0.1.0 is upgraded while a root works on. A cancel of that run is confirmed, but the run goes on.
# Needs $OLD_OFFSHOOT.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
[ -x "${OLD_OFFSHOOT:-}" ] || { echo "it needs OLD_OFFSHOOT"; exit 99; }
echo 'treatment main(w: String) { exec(["bash", "-c", "for i in $(seq 100); do echo >> $0/ticks; sleep .1; done", w]) }' > p.flow
try() {
    rm -rf d7001 ticks; PROGRAM=$1 serve 7001; id=$(PROGRAM=$1 submit 7001 p.flow "w=$W") || exit 99
    until_ '[ -e ticks ]'; stop $LAST; serve 7001
    submit 7001 --cancel "$id" > /dev/null || exit 99; before=$(wc -l < ticks); until_ "has_ended 7001 $id"
    later=$(($(wc -l < ticks) - before)); got="$(status 7001 "$id"), after $later more ticks"; stop $LAST; [ $later -lt 20 ]
}
try "$OFFSHOOT" || { echo "the control: $got"; exit 99; }
try "$OLD_OFFSHOOT"; rc=$?; echo "expected cancelled at once; got $got"; exit $rc
