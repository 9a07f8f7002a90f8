#!/bin/bash
# When two separate runs `append` to one file at the same moment, one of them now and then fails with "another root, with a copy of the state folder", though there is no copy, and never runs its `finally`.
. "$(dirname "$0")/../lib.sh"
cat > p.flow <<'F'
treatment main(me: String, to: String) { range(10) | each(i => sh("echo x"), width: 1) | append(to) }
treatment finally(me: String) { sh('''touch "$ME.cleaned"''', env: { ME: me }) }
F
one() { timeout 30 "$OFFSHOOT" run ../p.flow me="$PWD/$1" to=$2 --single -q --state $1 2>$1.said; }
pair() { cd "$(mktemp -d -p "$W")"; one a $1 & one b $2; wait $!; [ -e a.cleaned -a -e b.cleaned ]; }
for n in $(seq 30); do pair log other || exit 99; done
for n in $(seq 600); do
    pair log log || { echo "expected both runs' finally; in pair $n got only $(ls *.cleaned):"; grep -h error *.said; exit 1; }
    [ $SECONDS -lt 80 ] || break
done
echo "both ran finally in $n pairs"
