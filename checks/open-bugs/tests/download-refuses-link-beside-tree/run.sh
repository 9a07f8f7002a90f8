#!/bin/bash
# A program has `write_files("o")` and `write("o/logs/b")`, and the submitter's `o/logs` is a link to a folder. `run`
# succeeds, but `submit --download .` fails, though it is to follow links as far as each output's own folder.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
bg() { "$@" & LAST=$!; PIDS="$PIDS $LAST"; }
until_() { for _ in $(seq 200); do eval "$1" >/dev/null 2>&1 && return 0; sleep .1; done; echo "timed out: $1"; exit 2; }
export OFFSHOOT_SERVICE=http://127.0.0.1:7501
bg "$OFFSHOOT" serve --listen 127.0.0.1:7501 > serve.log 2>&1; until_ 'curl -s 127.0.0.1:7501'
cat > p.flow <<'F'
treatment main(tree: String) {
    "a" | bytes() | file("a") | write_files(tree)
    "b" | bytes() | write("o/logs/b")
}
F
mkdir o real; ln -s ../real o/logs
"$OFFSHOOT" run -q p.flow tree=o && rm real/b || exit 2
"$OFFSHOOT" submit p.flow tree=other --download . && rm real/b || exit 2
"$OFFSHOOT" submit p.flow tree=o --download . && [ -e real/b ] || exit 1
