#!/bin/bash
# A data folder is backed up without labels while a run ends, and the run's own folder is copied first. Where `write_files`
# has since replaced an uploaded file, the download from the restored folder has the uploaded one, with exit 0.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
serve() { bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'; }
cat > p.flow <<FLOW
treatment main() { sh("touch $W/began; until [ -e $W/go ]; do sleep .1; done; echo new") | file("app") | write_files("dist") }
FLOW
submit() { "$OFFSHOOT" submit p.flow --key k --upload dist "$@" 2> said; }
mkdir dist; echo old > dist/app; serve; id=$(submit) || exit 2; work=.offshoot/service/runs/$id/work
until_ '[ -e began ]'; tar cf work.tar "$work/dist/app"; touch go
submit --download control && [ "$(cat control/dist/app)" = new ] || exit 2
kill $LAST; wait $LAST; tar cf rest.tar --exclude "$work" .offshoot; rm -r .offshoot; tar xf rest.tar; tar xf work.tar; serve
submit --download got || exit 0
echo "expected a failure, or 'new'; got '$(cat got/dist/app)'"; [ "$(cat got/dist/app)" = new ]
