#!/bin/bash
# An optional glob goes through a link that leads nowhere for the submitter either. `run` succeeds, but `submit` fails.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { read_files("src/gen/*", optional: true) | map(f => f.path) | unlines() | stdout() }' > p.flow
submit() { "$OFFSHOOT" submit p.flow --upload src --wait 2> said; }
mkdir src; submit || exit 2
ln -s build/gen src/gen; "$OFFSHOOT" run -q p.flow || exit 2
submit || { echo "expected a success; got $(tail -n 2 said)"; exit 1; }
touch src/build; "$OFFSHOOT" run -q p.flow || exit 2
submit || { echo "expected a success with a file in the link's way; got $(tail -n 2 said)"; exit 1; }
