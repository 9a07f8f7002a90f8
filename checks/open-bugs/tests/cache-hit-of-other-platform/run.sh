#!/bin/bash
# A fleet's hosts are replaced by ones with another processor. A cached command with no `arch` still gets the old hosts' result.
# The new host is a stand-in: its copy of the binary has another name for the processor.
. "$(dirname "$0")/../lib.sh"; . "$HERE/fleet.sh"
arch=$(uname -m); LC_ALL=C sed "s/$arch/${arch%?}z/g" "$OFFSHOOT" > other; chmod +x other
echo "treatment main() { sh('''echo \$KIND''', cache: true) on engine() | stdout() }" > p.flow
try() { "$OFFSHOOT" run -q p.flow --orchestrator $URL --token-file token "$@"; }
orchestrator --warm 0; KIND=old host old --pass-env KIND
[ "$(try)" = old ] || exit 99
end $AGENT; until_ '! hosts | grep \"old\"'; KIND=new OFFSHOOT=$W/other host new --pass-env KIND
[ "$(try --cache empty)" = new ] || { echo "the control, with an empty cache, failed"; exit 99; }
grep -q "${arch%?}z" empty/results-1/platform-* || { echo "the stand-in has the same processor"; exit 99; }
got=$(try) || exit 99
echo "expected the result of the only host, 'new'; got '$got'"
[ "$got" = new ]
