#!/bin/bash
# Losing an `each` with 60,000 saved items keeps its parent within `--memory`. It takes minutes, and needs $OFFSHOOT.
. "$(dirname "$0")/../cases/lib.sh"
cat > p.flow <<P
treatment main(count: Int) {
    let sizes = range(count) | each(n => {
        if n == count - 1 { sh("cd $W; touch last; until [ -e go ]; do sleep .1; done") }
        "{n}" | bytes() | write("out/{n % 100}/{n}")
    }, width: 64) on engine()
    sizes | map(size => "{size}") | unlines() | exec(["cat"]) | write("sizes")
}
P
bg "$OFFSHOOT" run p.flow count=60000 -q --memory 64MiB --events events; root=$LAST
peak_mib() { awk '/VmHWM/ { print int($2 / 1024) }' /proc/$root/status; }
until [ -e last ]; do kill -0 $root || exit 99; sleep .2; done
before=$(peak_mib); [ "$before" -le 64 ] || exit 99
rm last; kill -9 "$(grep -m 1 engine_started events | grep -o '"pid":[0-9]*' | cut -d: -f2)"
until [ -e last ]; do kill -0 $root || exit 99; sleep .2; done
after=$(peak_mib); touch go
echo "expected at most 64 MiB; got $after, and $before before the loss"; [ "$after" -le 64 ]
