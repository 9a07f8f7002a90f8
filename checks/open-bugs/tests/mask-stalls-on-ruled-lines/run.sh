#!/bin/bash
# A run's secret is a PEM key on one line. A command prints 8 KB of ruled lines, and masking them takes minutes.
W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
cat > p.flow <<'F'
treatment main(key: Secret) { sh("cat >&2", stdin: read("log"), env: { KEY: key }).stderr | write("out") }
F
printf '%079d\n' $(seq 100) | tr 0-9 - > log
try() { rm -f out; (ulimit -t 10; KEY=$1 timeout -s KILL 45 "$OFFSHOOT" run -q p.flow key=env:KEY) 2> said && cmp -s log out; }
try MIIEvQIBADANBgkqhkiG9w0BAQEFAASC || exit 2
try '-----BEGIN KEY-----\nMIIEvQIBADANBgkqhkiG9w0BAQEFAASC\n-----END KEY-----' ||
    { echo "expected the lines at once; got nothing for 10 s of processor time"; exit 1; }
