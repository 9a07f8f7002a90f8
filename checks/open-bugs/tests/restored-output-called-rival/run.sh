#!/bin/bash
# A step that puts an earlier run's file back at one of this run's paths, with `mv` or `cp -a`, fails the run with "another run has replaced".
. "$(dirname "$0")/../lib.sh"
echo 'treatment main(out: String) { bytes("1") | write(out) }' > first.flow
cat > p.flow <<'F'
treatment main(d: String) {
    sh('''mv "$D/previous" "$D/index"''', env: { D: d }, after: [bytes("2") | write("{d}/index")], once: true)
}
F
mkdir control site; echo 1 > control/previous; "$OFFSHOOT" run -q first.flow out=site/previous || exit 99; sleep 1
timeout 60 "$OFFSHOOT" run -q p.flow d="$W/control" || exit 99
timeout 60 "$OFFSHOOT" run -q p.flow d="$W/site" 2> said; rc=$?
echo "expected exit 0; got exit $rc: $(head -n 1 said | cut -c1-40)"; [ $rc = 0 ]
