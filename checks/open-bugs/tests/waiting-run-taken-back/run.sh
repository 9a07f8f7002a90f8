#!/bin/bash
# A run waits for an approval, and goes on at another service or by hand. There it is approved, and then cancelled before it
# deploys. When the first service is back, it takes the run back by itself and deploys. It likewise stops a live root of the
# other service, in the middle of its `once` command.
. "$(dirname "$0")/service.sh"
start_s3
cat > p.flow <<X
treatment main() {
    let who = approval("go")
    let check = sh('''touch $W/checking; until test -e $W/ok; do sleep .2; done''', after: [who])
    let deploy = sh('''touch $W/deployed''', once: true, after: [check])
}
X
try() {  # Whether the first service leaves the run as `running` or `waiting`
    rm -f ok checking; serve 7001 --state s3://test/a; id=$(submit 7001 p.flow --lease 3s)
    if [ "$1" = waiting ]; then until_ "[ \$(status 7001 $id) = waiting ]"; else until_ "api 7001 runs/$id/approvals | grep asked_at"; fi
    stop $LAST; new=$(submit 7002 --resume "s3://test/a/$id") || broken "no take-over"
    submit 7002 --approve "$new" > /dev/null 2>&1; until_ 'test -e checking'
    submit 7002 --cancel "$new" --wait 2> /dev/null; [ $? = 130 ] || broken "no cancel"
    touch ok; serve 7001 --state s3://test/a; until_ "has_ended 7001 $id"
    echo "left as $1: $(status 7002 "$new") at the second service, $(status 7001 "$id") at the first"; stop $LAST
}
serve 7002 --state s3://test/b
try running; [ ! -e deployed ] || broken "the control failed"
try waiting; [ ! -e deployed ] || { echo "the cancelled run has deployed"; exit 1; }
