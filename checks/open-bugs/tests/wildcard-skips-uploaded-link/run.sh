#!/bin/bash
# `logs/b` is a link to `logs/old/b` by its absolute path, or to a folder that isn't uploaded. `run` reads through it for
# `logs/*/a.log`. After `--upload`, the glob leaves those files out, with exit 0 and no word.
set -u
O=${OFFSHOOT:?}; W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2; export OFFSHOOT_SCRATCH=$W/scratch; PIDS=
trap '{ kill -9 $PIDS; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return; sleep .1; done; echo "timed out: $1"; exit 2; }
bg "$O" serve --data d > /dev/null 2>&1; until_ "test -s d/token"; OFFSHOOT_SERVICE_TOKEN=$(cat d/token); export OFFSHOOT_SERVICE_TOKEN
echo 'treatment main(glob: String) { read_files(glob) | each(f => f.data) | stdout() }' > p.flow
mkdir project
# The submitter's folder is a mount that the service can't see, as on another machine.
O=$O unshare -m bash -c '
mount -t tmpfs project project && cd project || exit 2
mkdir -p logs/a logs/old/b; echo 1 > logs/a/a.log; echo 2 > logs/old/b/a.log; shows=0
try() {
    [ "$("$O" run -q ../p.flow "glob=logs/*/a.log" | xargs)" = "1 2" ] || exit 2
    got=$(set -o pipefail; "$O" submit --wait ../p.flow "glob=logs/*/a.log" "$@" 2> /dev/null | xargs); rc=$?
}
judge() { echo "$1: expected [1 2] or a failure; got exit $rc and [$got]"; [ $rc != 0 ] || [ "$got" = "1 2" ] || shows=1; }
ln -s old/b logs/b; try --upload logs; [ "$rc $got" = "0 1 2" ] || exit 2
ln -sfn "$PWD/logs/old/b" logs/b; try --upload logs; judge "an absolute link"
mkdir store; mv logs/old/b store; ln -sfn ../store/b logs/b
[ "$("$O" run -q ../p.flow "glob=log*/*/a.log" | xargs)" = "1 2" ] || exit 2
got=$(set -o pipefail; "$O" submit --wait ../p.flow "glob=log*/*/a.log" --upload logs 2> /dev/null | xargs); rc=$?
judge "a relative link to a folder that is not uploaded"
exit $shows'
