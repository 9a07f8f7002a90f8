#!/bin/bash
# A machine has a mount below /etc, as a volume with settings or certificates is. A sandbox sees what lies beneath that mount, so its
# command builds with other settings than the machine's, with exit 0. Needs root and nft.
[ -n "${HAS_OWN_MOUNTS:-}" ] || HAS_OWN_MOUNTS=1 exec unshare --mount bash "$0"
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
mkdir -m 755 settings; echo "-DPRODUCTION" > settings/flags.conf; mount --bind settings /etc/opt || exit 99
echo 'treatment main() { exec(["find", "/etc/opt", "-name", "flags.conf"]) | stdout() }' > p.flow
serve 7001; serve 7002 --isolate
[ "$(submit 7001 p.flow --upload p.flow --wait 2> said)" = /etc/opt/flags.conf ] || { echo "the control failed"; exit 99; }
got=$(submit 7002 p.flow --upload p.flow --wait 2> said)
echo "expected /etc/opt/flags.conf; got exit $? and '$got'"; [ "$got" = /etc/opt/flags.conf ]
