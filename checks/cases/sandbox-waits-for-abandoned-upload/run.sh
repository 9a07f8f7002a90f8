#!/bin/bash
# A sandboxed command or worker gives up on a stalled receiver. Its run ends without waiting, and all that it had sent still arrives.
. "$(dirname "$0")/../lib.sh"
unset http_proxy HTTP_PROXY
ip address add 10.77.0.1/32 dev lo || exit 99
cat > receiver.py <<'END'
import os, socket, time
server = socket.create_server(("10.77.0.1", 9000))
print("ready", flush=True)
peer = server.accept()[0]
while not os.path.exists("go"):
    time.sleep(0.05)
print("received", len(peer.makefile("rb").read()))
END
export OFFSHOOT_SERVICE_TOKEN=bbbbbbbbbbbbbbbbbbbbbbbb; (umask 077; echo "$OFFSHOOT_SERVICE_TOKEN bob media" > tokens)
bg "$OFFSHOOT" serve --data data --token-file tokens --listen 127.0.0.1:7002 --isolate > serve.log 2>&1
for is_worker in false true; do
    cat > p.flow <<END
treatment main() {
    bytes("1") | exec(["python3", "-c", '''if True:
        import json, socket
        request, peer, sent = json.loads(input()), socket.create_connection(("10.77.0.1", 9000)), 0
        peer.settimeout(1)
        try:
            while True:
                sent += peer.send(bytes(65536))
        except TimeoutError:
            print(sent if request == 1 else json.dumps(dict(id=request["id"], result=sent)))
    '''], worker: $is_worker) | write("sent")
}
END
    rm -rf go got receiver.log; bg python3 receiver.py > receiver.log
    until_ 'grep ready receiver.log && curl -s 127.0.0.1:7002'
    timeout 100 "$OFFSHOOT" submit --service http://127.0.0.1:7002 p.flow --wait --download got || exit 1
    touch go; until_ 'grep received receiver.log'
    echo "sent $(cat got/sent), $(tail -n 1 receiver.log)"; grep -qx "received $(cat got/sent)" receiver.log || exit 1
done
