#!/bin/bash
# A service with --isolate accepts a run. It is restarted without that option while the run is queued, and runs it as root with no
# sandbox. A run that had begun is refused, and a replica doesn't start. Needs root and nft.
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
(umask 077; echo private > private)
cat > p.flow <<'FLOW'
treatment main(path: String) { sh('''cat "$P" 2> /dev/null || echo sandboxed''', env: { P: path }) | stdout() }
FLOW
queue() { serve 7001 --isolate --concurrency 0; id=$(submit 7001 p.flow "path=$W/private" --upload p.flow) || exit 99; stop $LAST; }
queue; serve 7001 --isolate; until_ "has_ended 7001 $id"
[ "$(api 7001 "runs/$id/stdout")" = sandboxed ] || { echo "the control failed"; exit 99; }; stop $LAST
queue; bg "$OFFSHOOT" serve --data d7001 --listen 127.0.0.1:7001 --token-file token > again.log 2>&1
for _ in $(seq 100); do kill -0 $LAST 2> /dev/null && ! has_ended 7001 "$id" || break; sleep .1; done
got=$(api 7001 "runs/$id/stdout"); echo "expected a sandbox or a refusal; got: $(status 7001 "$id"), $got"; [ "$got" != private ]
