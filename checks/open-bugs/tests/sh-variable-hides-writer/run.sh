#!/bin/bash
# A stage writes a file, but its program or options are in a variable. `head` cuts it short, and the script succeeds.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT
export OFFSHOOT_SCRATCH=$W/scratch
cd "$W" || exit 2
try() {  # a script
    printf "treatment main() {\n    sh('''%s\n''') | write(\"out\")\n}\n" "$1" > p.flow
    rm -f out; timeout 30 "$OFFSHOOT" run -q p.flow 2> /dev/null
    got="$? $(cat out 2> /dev/null)"; echo "$1: exit and output: $got"
}
try 'seq 200000 > a; awk "{ print > \"copy\"; print }" a | head -1 >&2; wc -l < copy'; [ "$got" = "0 200000" ] || exit 2
names='mkdir d; seq -f d/%0200g 2000 | xargs touch'
try "$names"'; find d -type f -print -delete | head -1 >&2; ls d | wc -l'; [ "$got" = "0 0" ] || exit 2
shown=0
try 'seq 200000 > a; split="{ print > \"copy\"; print }"; awk "$split" a | head -1 >&2; wc -l < copy'
[ "$got" = "0 200000" ] || [ "$got" = "1 " ] || shown=1
try "$names"'; actions=(-print -delete); find d -type f "${actions[@]}" | head -1 >&2; ls d | wc -l'
[ "$got" = "0 0" ] || [ "$got" = "1 " ] || shown=1
exit $shown
