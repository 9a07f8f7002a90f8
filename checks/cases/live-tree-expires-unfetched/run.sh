#!/bin/bash
# A served `live` command records into `write_files` without `retain`, as in docs/live.md, and is cancelled. Its
# acknowledged files are in place, but no download has them, and retention deletes the only copy. So it does with the
# saved files of a tree whose run has failed.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 1500); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_SERVICE=http://127.0.0.1:7501
bg "$OFFSHOOT" serve --listen 127.0.0.1:7501 --keep-for 1s > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7501'
cat > plain.flow <<'F'
treatment main() {
    let camera = sh('''for n in 1 2 3; do echo $n > new; mv new $n.ts; done; sleep 600''',
        live: true, emit: ["*.ts"], emit_when: "renamed")
    camera.files | write_files("segments")
}
F
sed 's/"segments"/"segments", retain: 100/' plain.flow > control.flow
echo 'treatment main() { "x" | bytes() | stdout() }' > last.flow
runs=.offshoot/service/runs
record() {
    id=$("$OFFSHOOT" submit "$1" --upload "$1") || exit 2
    until_ "[ -e $runs/$id/work/segments/3.ts ]"; until_ "\$OFFSHOOT status $id | grep 'segments: 6 bytes acknowledged'"
    "$OFFSHOOT" submit --cancel "$id" --wait > /dev/null 2>&1
}
fetch() { curl -s -H "Authorization: Bearer $(cat .offshoot/service/token)" "$OFFSHOOT_SERVICE/v1/runs/$1/outputs" | tar t 2> /dev/null | grep -c '\.ts$'; }
record control.flow; control=$id; record plain.flow
# A later run with no files shows when retention has passed the others.
last=$("$OFFSHOOT" submit last.flow --upload last.flow) || exit 2; until_ "! \$OFFSHOOT status $last"; sleep 2
[ "$(fetch "$control")" = 3 ] || { echo "the control failed"; exit 2; }
echo "expected: 3 acknowledged segments; got: $(fetch "$id") in the download, $(find "$runs/$id" -name '*.ts' 2> /dev/null | wc -l) on disk"
[ "$(fetch "$id")" = 3 ]
