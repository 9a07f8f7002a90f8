#!/bin/bash
# The disk fails the look-up of a run's own folder just as retention asks whether it has outputs. That is taken for "none", so the run
# expires, and outputs that nobody has downloaded are deleted. Needs strace.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
echo 'treatment main() { sh("echo app") | write("app") }' > p.flow
serve 7001; service=$LAST
control=$(submit 7001 p.flow --upload p.flow) && id=$(submit 7001 p.flow --upload p.flow) || exit 99
until_ "has_ended 7001 $control && has_ended 7001 $id"; [ -e "d7001/runs/$id/work/app" ] || exit 99
stop $service; sleep 1
bg strace -D -f -o trace -P "$W/d7001/runs/$id/work" -e trace=statx -e inject=statx:error=EIO:when=1 \
    "$OFFSHOOT" serve --data d7001 --listen 127.0.0.1:7001 --token-file token --keep-for 1s > again.log 2>&1
until_ 'api 7001 runs -f'; sleep 4
[ "$(api 7001 "runs/$control/outputs" | tar xO app)" = app ] || { echo "the control failed"; exit 99; }
stop $LAST; serve 7001
got=$(api 7001 "runs/$id/outputs" | tar xO app 2> /dev/null)
echo "expected the output to be kept; got '$got', HTTP $(code 7001 "runs/$id") and $(find "d7001/runs/$id" -name app 2> /dev/null | wc -l) copies on the disk, after $(grep -c INJECTED trace) failed calls"
[ "$got" = app ]
