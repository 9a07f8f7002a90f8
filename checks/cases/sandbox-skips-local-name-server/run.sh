#!/bin/bash
# The first of two name servers is down, and the second is on loopback or IPv6 (SECOND=fd77::2). A sandbox must ask it.
[ -n "${HAS_OWN_MOUNTS:-}" ] || HAS_OWN_MOUNTS=1 exec unshare --mount --net bash "$0"
. "$(dirname "$0")/../lib.sh"; . "$HERE/service.sh"
ip link set lo up && ip address add 10.77.0.1/32 dev lo && SECOND=${SECOND:-127.0.0.2} && ip address add $SECOND dev lo || exit 99
printf 'nameserver 10.77.0.1\nnameserver %s\noptions timeout:2\n' $SECOND > resolv.conf; mount --bind resolv.conf /etc/resolv.conf || exit 99
cat > names.py <<'PY'
import socket, sys
server = socket.socket(socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET, socket.SOCK_DGRAM)
server.bind((sys.argv[1], 53))
while True:
    query, peer = server.recvfrom(512)
    server.sendto(query[:2] + bytes.fromhex("81800001000100000000") + query[12:] + bytes.fromhex("c00c000100010000000000040a4d0009"), peer)
PY
bg python3 names.py $SECOND; bg python3 names.py 10.77.0.1; first=$LAST
cat > p.flow <<'FLOW'
treatment main() { exec(["python3", "-c", "import socket; print(socket.gethostbyname('packages.test'))"]) | stdout() }
FLOW
serve 7001; serve 7002 --isolate; until_ '[ "$(ss -Huln sport = 53 | wc -l)" = 2 ]'
look() { submit "$1" p.flow --upload p.flow --wait 2> said; }
[ "$(look 7002)" = 10.77.0.9 ] || { echo "the control with both servers failed"; cat said; exit 99; }
stop $first
[ "$(look 7001)" = 10.77.0.9 ] || { echo "the control without --isolate failed"; exit 99; }
got=$(look 7002); echo "expected 10.77.0.9; got exit $?, '$got', $(grep -m1 -o 'gaierror.*' said)"; [ "$got" = 10.77.0.9 ]
