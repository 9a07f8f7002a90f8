#!/bin/bash
# After a service with s3:// state is restored from a backup, `submit --download` gives an `append` file as short as it was in the backup, as the finished output of a success, with exit 0.
. "$(dirname "$0")/../lib.sh"
start_s3; echo 0123456789abcdef0123 > token; chmod 600 token; export OFFSHOOT_SERVICE_TOKEN=$(cat token)
serve() { bg "$OFFSHOOT" serve --data data --token-file "$W/token" --state s3://test/runs$n >> log 2>&1; until_ "curl -s http://127.0.0.1:7410/"; }
cat > p.flow <<'F'
treatment main(d: String) {
    range(2) | each(i => sh('''until [ $I = 0 -o -e "$D/go" ]; do sleep .1; done; seq 1000''', env: { D: d, I: i }), width: 1) | append("results")
}
F
submit() { timeout 60 "$OFFSHOOT" submit ../p.flow d="$PWD" --key nightly --lease 2s "$@"; }
attempt() { # whether the backup is restored
    n=$1; cd "$(mktemp -d -p "$W")"; echo x > input; serve; submit --upload input >/dev/null || exit 99; until_ 'find data -name results -size +0 | grep .'
    kill $LAST; wait $LAST; cp -a data backup; serve
    touch go; submit --upload input --wait 2>said || { cat said; exit 99; }; kill $LAST; wait $LAST
    if $1; then rm -r data; cp -a backup data; fi
    serve; submit --upload input --download got 2>said; code=$?; kill $LAST; wait $LAST
    got="exit $code, $(cat got/results 2>/dev/null | wc -l) lines"
}
good="exit 0, 2000 lines"
attempt false; [ "$got" = "$good" ] || { echo "control: $got"; exit 99; }
attempt true; cat said; echo "expected an error, or $good; got $got"; [ $code != 0 -o "$got" = "$good" ]
