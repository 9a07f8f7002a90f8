#!/bin/bash
# A changed source has the name and bytes of an output, so `--key` gives the old build, with exit 0.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
cat > p.flow <<'FLOW'
treatment main() {
    read("staging/config") | write("config")
    read("prod/config") | write("deployed")
}
FLOW
submit() { "$OFFSHOOT" submit p.flow --key k --upload staging --upload prod --download got 2> said; }
mkdir staging prod; echo new > staging/config; echo old > prod/config; submit || exit 2
echo other > prod/config; submit; grep -q 'another upload' said || exit 2
cp staging/config prod/config; submit || exit 0
echo "expected a refusal; got '$(cat got/deployed)'"; exit 1
