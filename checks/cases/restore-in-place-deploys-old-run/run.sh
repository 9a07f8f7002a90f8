#!/bin/bash
# A backup with a group's running run is put back over the data folder. That run then deploys after a later one.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
serve() { bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'; }
stop() { kill $LAST; wait $LAST; }
cat > p.flow <<FLOW
treatment main(v: String) { sh("touch $W/began; until [ -e $W/go ]; do sleep .1; done; echo \$V > $W/site", env: { V: v }) }
FLOW
submit() { "$OFFSHOOT" submit p.flow "v=$1" --key "$1" --group site "${@:2}" > said 2>&1; }
serve; submit 1; until_ '[ -e began ]'; stop; until_ 'rm -rf backup; cp -a .offshoot backup'; serve; touch go
submit 1 --wait && submit 2 --wait || exit 99
stop; rm -rf .offshoot/service/{runs,queue.db?*}; cp -a backup/. .offshoot; serve; submit 1 --wait
echo "expected version 2 to stay; got $(cat site)"; [ "$(cat site)" = 2 ] && grep -q 'is a copy' said || exit 1
"$OFFSHOOT" submit --resume "$(ls backup/service/runs)" --again group:site --wait 2> said
echo "expected the resume to be superseded; got version $(cat site)"; [ "$(cat site)" = 2 ] && grep -q superseded said
