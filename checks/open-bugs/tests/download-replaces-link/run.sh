#!/bin/bash
# Where an output's path is a link to a private file, `run` writes through it. `submit --download` replaces the link with a file that all can read.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { "new" | bytes() | write("out") }' > p.flow
try() { rm -f out; echo old > real; chmod 600 real; ln -s real out; "$OFFSHOOT" "$@" p.flow || exit 99; [ "$(cat real)" = new ]; }
try run -q || exit 99
try submit --download .
