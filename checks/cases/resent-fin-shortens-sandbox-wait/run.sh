#!/bin/bash
# A sandbox shuts its writing and waits for an answer. If its FIN is sent twice, the machine takes the connection for ended, and forgets
# it after 120 s of quiet. It takes 140 s.
. "$(dirname "$0")/../lib.sh"
bg unshare --net sleep 300; other=$LAST; until_ "[ \"\$(readlink /proc/$other/ns/net)\" != \"\$(readlink /proc/$$/ns/net)\" ]"
connect() {  # NUMBER MTU
    ip link add up$1 mtu $2 type veth peer name eth$1 mtu $2 netns $other && ip address add 10.77.$1.2/24 dev up$1 && ip link set up$1 up &&
        nsenter -t $other -n sh -c "ip address add 10.77.$1.1/24 dev eth$1 && ip link set eth$1 up" || exit 99
}
cat > p.flow <<'END'
treatment main(word: String) { exec(["python3", "client.py", word], files: read_files("client.py"), env: { PATH: "/usr/local/bin:/usr/bin:/bin" }) | stdout() }
END
isolated() { timeout 200 "$OFFSHOOT" submit --wait p.flow word=$1 --upload client.py 2> said; }
start() {
    bg nsenter -t $other -n python3 -u server.py > server.log
    bg "$OFFSHOOT" serve --isolate --scratch "$W/scratch" > serve.log 2>&1
    until_ 'grep ready server.log && curl -s 127.0.0.1:7410'
}
cat > server.py <<'END'
import socket, threading, time
def serve(server):
    peer = server.accept()[0]; peer.recv(1); time.sleep(130); peer.sendall(b"answer"); peer.close()
for port in 9000, 9001, 9002: threading.Thread(target=serve, args=(socket.create_server(("", port)),)).start()
print("ready")
END
cat > client.py <<'END'
import socket, sys
peer = socket.create_connection(("10.77.0.1", int(sys.argv[1])), timeout=145); peer.shutdown(socket.SHUT_WR)
try: print(peer.recv(99).decode())
except OSError: print("nothing")
END
connect 0 1500; start
nsenter -t $other -n nft 'add table ip loss; add chain ip loss out { type filter hook output priority 0; }' || exit 99
for port in 9001 9002; do  # Each loses its first plain ACK.
    nsenter -t $other -n nft "add rule ip loss out tcp sport $port tcp flags == ack quota until 60 bytes drop" || exit 99
done
bg isolated 9000 > lossless; controls=$LAST; bg python3 client.py 9001 > plain; controls+=" $LAST"
got=$(isolated 9002); wait $controls
[ "$(cat lossless plain | xargs)" = "answer answer" ] || { cat said; echo "a control, with no loss or no sandbox, failed"; exit 99; }
echo "expected answer; got $got"; [ "$got" = answer ]
