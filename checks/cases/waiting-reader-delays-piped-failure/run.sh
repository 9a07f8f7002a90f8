#!/bin/bash
# `gunzip` fails before it gives a byte to a command that waits for a named pool's slot. That counts only after a lease.
. "$(dirname "$0")/../lib.sh"
try() {
    cat > p.flow <<F
treatment main() {
    let workers = pool(size: 4)
    exec(["echo", "this is no archive"]) on workers | gunzip(peek: true) | exec(["cat"]) on $1 | write("out")
}
F
    "$OFFSHOOT" run -q p.flow --lease 60s --timeout 30s 2> err; grep -q gunzip err
}
try 'engine()' || { echo "the control, on a fresh engine, gave: $(cat err)"; exit 99; }
try workers; rc=$?; echo "expected the failure of gunzip within a lease; got: $(head -n 1 err)"; [ $rc = 0 ]
