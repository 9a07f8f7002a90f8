#!/bin/bash
# A download has the paths of all of a run's files in the service's memory, several times. These paths take 40 MB.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
start_s3
deep=out; for _ in $(seq 14); do deep=$deep/$(printf %0250d 0); done
echo "treatment main() { sh('''seq 12000 | xargs touch''', keep: [\"*\"]).files | write_files(\"$deep\") }" > p.flow
peak() { awk '/^VmHWM/ { print int($2 / 1024) }' /proc/$LAST/status; }
try() {  # PORT OPTION...
    serve "$@"; id=$(submit "$1" p.flow --upload p.flow) || exit 99; until_ "has_ended $1 $id"
    [ "$(status "$1" "$id")" = succeeded ] || exit 99
    before=$(peak); count=$(api "$1" "runs/$id/outputs" -m 600 | tar t | grep -c '/[1-9][0-9]*$'); growth=$(($(peak) - before))
    echo "expected 12000 files in under 80 MiB; got $count in $growth, with options: $*"; ((count == 12000 && growth < 80))
}
try 7001; local=$?
try 7002 --state s3://test/runs && [ $local = 0 ]
