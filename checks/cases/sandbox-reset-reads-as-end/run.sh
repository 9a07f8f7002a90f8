#!/bin/bash
# With --isolate, a server resets a connection in the middle of a download. The sandbox's network must not turn that into a clean end, or `curl -f`
# exits with 0, and the cut file is saved. Needs root, nft, python3 and isolate.
. "$(dirname "$0")/../lib.sh"; . "$HERE/services.sh"
cat > server.py <<'PY'
import socket, struct
server = socket.create_server(("10.77.0.1", 9000))
print("ready", flush=True)
while True:
    peer = server.accept()[0]
    is_cut = b"/cut" in peer.recv(4096)
    peer.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + bytes(15_000_000 if is_cut else 30_000_000))
    if is_cut:
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    peer.close()
PY
bg python3 server.py > server.log; until_ 'grep ready server.log'
echo 'treatment main(path: String) { exec(["curl", "-fsS", "--limit-rate", "12M", "http://10.77.0.1:9000/{path}"]) | write("dump") }' > p.flow
fetch() { rm -rf got; submit "$1" p.flow "path=$2" --download got 2> said; got="exit $?, $(stat -c '%s bytes' got/dump 2> /dev/null || echo no file)"; }
fetch 7002 whole; [ "$got" = "exit 0, 30000000 bytes" ] || { echo "the control with no reset: $got"; exit 99; }
for _ in 1 2 3 4 5; do fetch 7001 cut; [ "$got" = "exit 1, no file" ] || { echo "the control without --isolate: $got"; exit 99; }; done
all=; for _ in 1 2 3 4 5; do fetch 7002 cut; all+="[$got]"; done
echo "expected each run to fail with no file, as without --isolate; got $all"; [[ $all != *bytes* ]]
