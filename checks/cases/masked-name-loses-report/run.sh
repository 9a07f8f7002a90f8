#!/bin/bash
# Two reports are named after databases whose test passwords are those names. Both become ***.xml, and one replaces the other.
set -u
OFFSHOOT=${OFFSHOOT:?}
W=$(mktemp -d); chmod 755 "$W"; cd "$W" || exit 2
export OFFSHOOT_SCRATCH=$W/scratch no_proxy=127.0.0.1
PIDS=
trap 'for p in $PIDS; do kill -9 $p 2>/dev/null; done; wait 2>/dev/null; cd /; rm -rf "$W"' EXIT
cat > p.flow <<'F'
treatment main(a: Secret, b: Secret) {
    sh('''for db in postgres mysql; do echo "<testsuite><testcase name='case${#db}'/></testsuite>" > $db.xml; done''',
        env: { A: a, B: b }, reports: ["*.xml"])
}
F
try() {
    rm -rf state; A=$1 B=$2 "$OFFSHOOT" run -q p.flow a=env:A b=env:B --state state || exit 2
    [ "$(find state/commands.reports -name '*.xml' | wc -l)" = 2 ]
}
try other-one other-two || exit 2
try postgres mysql && exit 0
echo "expected two .xml reports; got: $(find state/commands.reports -type f)"; exit 1
