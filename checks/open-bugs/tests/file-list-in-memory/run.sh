#!/bin/bash
# The list of a run's files is built in the service's memory. These paths take 40 MB.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
deep=out; for _ in $(seq 14); do deep=$deep/$(printf %0250d 0); done
echo "treatment main() { sh('''seq 12000 | xargs touch''', keep: [\"*\"]).files | write_files(\"$deep\") }" > p.flow
peak() { awk '/^VmHWM/ { print int($2 / 1024) }' /proc/$LAST/status; }
serve 7001; id=$(submit 7001 p.flow --upload p.flow) || exit 99; until_ "has_ended 7001 $id"
api 7001 "runs/$id/outputs" > /dev/null; before=$(peak)
[ "$(api 7001 "runs/$id/files" | grep -o '"path"' | wc -l)" = 12000 ] || exit 99
growth=$(($(peak) - before)); echo "expected under 20 MiB more than a download takes; got $growth"; ((growth < 20))
