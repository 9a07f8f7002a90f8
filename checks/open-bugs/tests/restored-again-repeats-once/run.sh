#!/bin/bash
# A backup is made while a run that was resumed with `--again` is still queued. The `once` command then runs and succeeds.
# After a restore, the stored `--again` starts it yet another time, unasked. The restored database of replicas does the same,
# if the root of that resume was lost.
. "$(dirname "$0")/service.sh"
cat > p.flow <<X
treatment main() { let deploy = sh('''echo x >> $W/count; test -e $W/ok || sleep 100''', once: true) }
X
serve 7001; id=$(submit 7001 p.flow --lease 2s); until_ 'test -s count'
submit 7001 --cancel "$id" --wait 2> /dev/null; touch ok
stop $LAST; serve 7001 --concurrency 0; submit 7001 --resume "$id" > /dev/null; stop $LAST; cp -a d7001 plain
serve 7001; until_ "has_ended 7001 $id"; stop $LAST
serve 7001 --concurrency 0; submit 7001 --resume "$id" --again deploy/sh > /dev/null; stop $LAST; cp -a d7001 again
serve 7001; until_ "has_ended 7001 $id"; [ "$(status 7001 "$id") $(wc -l < count)" = "succeeded 2" ] || broken "--again failed"
restore() { stop $LAST; rm -rf d7001; cp -a "$1" d7001; serve 7001; until_ "has_ended 7001 $id"; }
restore plain; [ "$(wc -l < count)" = 2 ] || broken "the control failed"
restore again; echo "starts with one --again: $(wc -l < count), expected 2"; [ "$(wc -l < count)" = 2 ]
