#!/bin/bash
# The service's copy of an uploaded file is edited between two reads, and keeps its size and time.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
cat > p.flow <<FLOW
treatment main(content: String) {
    let name = read("in") | sh('''cat > /dev/null; cd $W/.offshoot/service/runs
        for f in */work/in; do echo \$C > \$f; touch -d @1000 \$f; done; printf in''', env: { C: content }) | text()
    read(name) | stdout()
}
FLOW
echo one > in; touch -d @1000 in
submit() { "$OFFSHOOT" submit p.flow content=$1 --upload in --wait 2> said; }
[ "$(submit one)" = one ] || { cat said; exit 2; }
got=$(submit two) && { echo "expected a failure; the second read gave '$got'"; exit 1; }
grep -q 'has changed' said || exit 2
