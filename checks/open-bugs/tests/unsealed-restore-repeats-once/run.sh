#!/bin/bash
# A backup that is copied over the folder itself repeats a `once` command if the run had no seal in it: it was still queued at a service, or an earlier release had left it.
. "$(dirname "$0")/../lib.sh"
echo 0123456789abcdef0123 > token; chmod 600 token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$OFFSHOOT" serve --data data --token-file "$W/token" "$@" >> log 2>&1; until_ "curl -s http://127.0.0.1:7410/"; }
ended() { until_ "curl -s -H 'Authorization: Bearer $OFFSHOOT_SERVICE_TOKEN' http://127.0.0.1:7410/v1/runs/$id | jq -e .finished_at"; kill $LAST; wait $LAST; }
cat > p.flow <<'F'
treatment main(d: String) { sh('''echo >> "$D/deployed"''', env: { D: d }, once: true) }
F
attempt() { # the command that restores
    cd "$(mktemp -d -p "$W")"; serve --concurrency 0; id=$("$OFFSHOOT" submit ../p.flow d="$PWD") || exit 99; kill $LAST; wait $LAST
    cp -a data backup; serve; ended; eval "$1"; serve; ended; times=$(wc -l < deployed)
}
attempt 'rm -r data; cp -a backup data'; [ $times = 1 ] || exit 99
attempt 'rm -rf data/runs/* data/queue.db?*; cp -a backup/. data'; echo "expected 1 deployment; got $times"; [ $times = 1 ]
