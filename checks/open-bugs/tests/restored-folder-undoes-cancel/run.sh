#!/bin/bash
# A service has `--state s3://` and no replicas. A run is cancelled before it deploys, and the data folder is then restored
# from a backup that has it as queued. The service resumes it unasked and its `once` command deploys, though the bucket has its
# ending as `cancelled`. With local state that takes `--again`.
. "$(dirname "$0")/service.sh"
start_s3
cat > p.flow <<X
treatment main() {
    let check = sh('''touch $W/checking; until test -e $W/ok; do sleep .2; done''')
    let deploy = sh('''touch $W/deployed''', once: true, after: [check])
}
X
try() {  # PORT OPTION...
    rm -f ok checking; serve "$@" --concurrency 0; id=$(submit "$1" p.flow --lease 3s); stop $LAST; cp -a "d$1" "backup$1"
    serve "$@"; until_ 'test -e checking'; submit "$1" --cancel "$id" --wait 2> /dev/null; [ $? = 130 ] || broken "no cancel"
    touch ok; stop $LAST; rm -rf "d$1"; cp -a "backup$1" "d$1"
    serve "$@"; until_ "has_ended $1 $id"; echo "serve $*: $(status "$1" "$id")"; stop $LAST
}
try 7001; [ ! -e deployed ] || broken "the control failed"
try 7002 --state s3://test/runs; [ ! -e deployed ] || { echo "the cancelled run has deployed"; exit 1; }
