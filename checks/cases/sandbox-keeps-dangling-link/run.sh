#!/bin/bash
# A sandboxed command builds outside its folders, and keeps a link to its product, which goes with the sandbox. That is refused.
. "$(dirname "$0")/../lib.sh"
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb; (umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
bg "$OFFSHOOT" serve --data data --token-file tokens --listen 127.0.0.1:7002 --isolate > serve.log 2>&1
until_ 'curl -s 127.0.0.1:7002'
cat > p.flow <<'END'
treatment main(place: String, how: String) {
    sh('''echo app > "/$AT/app" || :; ln "-$HOW" "/$AT/app" result''', env: { AT: place, HOW: how }, keep: ["result"]).files | tar() | write("out.tar")
}
END
try() { "$OFFSHOOT" submit --service http://127.0.0.1:7002 p.flow "place=$1" "how=${2-s}" --wait 2> said; }
try missing || { cat said; exit 99; }
for place in tmp var/tmp dev/shm; do
    try $place; grep -q "isn't kept" said || { echo "a link into /$place was not refused"; exit 1; }
done
try missing sr || { cat said; exit 99; }
try var/tmp sr; grep -q "isn't kept" said || { echo "a relative link was not refused"; exit 1; }
