#!/bin/bash
# A sandboxed command keeps a relative link to a product that goes with its sandbox, and the run succeeds.
set -u
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
trap 'kill -9 $(jobs -p) 2> /dev/null; wait; cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb
(umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
"$OFFSHOOT" serve --data data --token-file tokens --listen 127.0.0.1:7002 --isolate > serve.log 2>&1 &
for _ in $(seq 300); do curl -s 127.0.0.1:7002 > /dev/null && break; sleep .1; done
cat > p.flow <<'END'
treatment main(how: String) {
    sh('''echo app > /var/tmp/app; ln "-$HOW" /var/tmp/app result''', env: { HOW: how }, keep: ["result"]).files | tar() | write("out.tar")
}
END
try() { "$OFFSHOOT" submit --service http://127.0.0.1:7002 p.flow "how=$1" --wait 2> said; }
try s; grep -q "isn't kept" said || { cat said; exit 2; }
try sr && { echo "the relative link was saved, with exit 0"; exit 1; }
grep -q "isn't kept" said || exit 2
