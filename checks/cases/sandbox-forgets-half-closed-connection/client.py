import socket
import sys
import time

kind, wait, _ = sys.argv[1:]
peer = socket.create_connection(("10.77.0.1", 9000), timeout=75)
peer.sendall(" ".join(sys.argv[1:]).encode() + b"\nfirst\n")
if kind == "send":
    time.sleep(int(wait))
    peer.sendall(b"second\n")
    peer.close()
    time.sleep(1)
else:
    peer.shutdown(socket.SHUT_WR)
    try:
        print(peer.makefile().read(), end="")
    except TimeoutError:
        print("no answer")
