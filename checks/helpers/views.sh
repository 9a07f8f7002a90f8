# Helpers for what the page shows, read from the API as the page reads it. Source it after lib.sh.
export no_proxy=127.0.0.1
api() { curl -fs -m 30 -H "Authorization: Bearer $(cat .offshoot/service/token)" "127.0.0.1:7410/v1/$1"; }
serve() { bg "$OFFSHOOT" serve "$@" >> serve.log 2>&1; until_ 'api runs'; }
submit() { id=$("$OFFSHOOT" submit "$@") || exit 99; }
await() { until_ "api runs/$id | pick .finished_at"; }
finish() { submit "$@"; await; }
past() { api "history?pipeline=$(api "runs/$id" | pick '.name | @uri')"; }  # The history of the last run's pipeline.
pick() { jq -enr "input | $1"; }  # Unlike plain `jq -e`, it fails on an empty answer.
holds() { jq -en "$1" > /dev/null; case $? in 0) ;; 1) return 1 ;; *) echo "cannot judge: $1"; exit 99 ;; esac; }
