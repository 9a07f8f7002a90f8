#!/bin/bash
# Commands get the caller's `TZ` under `run`, but the service's under `submit`, so dates differ.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
bg "$OFFSHOOT" serve > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7410'
echo 'treatment main() { exec(["date", "-d", "@0", "+%H"]) | stdout() }' > p.flow
try() { [ "$(TZ=JST-9 "$OFFSHOOT" "$@" p.flow)" = 09 ]; }
try run -q || exit 99
try submit --wait
