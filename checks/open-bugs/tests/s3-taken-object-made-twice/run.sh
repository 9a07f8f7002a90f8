#!/bin/bash
# If a root dies before it has noted that the store completed an object, and a reader takes that away, `resume` makes it a second time, with the same bytes.
. "$(dirname "$0")/../lib.sh"
start_s3
# Passes requests on, but never the answer to a completion.
cat > relay.py <<'P'
import socket, sys, threading
def pump(source, sink, is_muted):
    while data := source.recv(65536):
        if data.startswith(b"POST") and b"uploadId" in data.split(b"\r\n")[0]: is_muted.set()
        elif data.startswith(b"HTTP/") and is_muted.is_set(): return
        sink.sendall(data)
listener = socket.create_server(("127.0.0.1", 0)); print(listener.getsockname()[1], flush=True); kept = []
while True:
    ends = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1]))); kept.append(ends); is_muted = threading.Event()
    for pair in ends, ends[::-1]: threading.Thread(target=pump, args=(*pair, is_muted), daemon=True).start()
P
bg python3 relay.py "${AWS_ENDPOINT_URL##*:}" > port 2> relay.log; until_ '[ -s port ]'
echo 'treatment main(out: String) { bytes("order") | write(out) }' > p.flow
attempt() { # whether the reader is quick
    AWS_ENDPOINT_URL=http://127.0.0.1:$(cat port) bg "$OFFSHOOT" run -q p.flow out=s3://test/$1 --state $1.state
    until_ "s3 GET test/$1 -f"; kill -9 $LAST; wait $LAST 2> killed; taken=0
    take() { s3 GET test/$1 -f > got && s3 DELETE test/$1 && taken=$((taken + 1)); }
    if $1; then take $1; fi
    timeout 100 "$OFFSHOOT" resume -q $1.state; take $1
}
attempt false; [ $taken = 1 ] || exit 99
attempt true; echo "expected the reader to get 1 object; it got $taken"; [ $taken = 1 ]
