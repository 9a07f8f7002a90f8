# `send`: it only listens, and says so by shutting its own side. `ask`: it reads to the end, works for a while, and answers.
import socket
import sys
import threading
import time


def serve(peer):
    lines = peer.makefile()
    name = lines.readline().strip()
    kind, wait, _ = name.split()
    if kind == "send":
        peer.shutdown(socket.SHUT_WR)
        for line in lines:
            sys.stdout.write(f"{name}: {line}")
            sys.stdout.flush()
        sys.stdout.write(f"{name}: end\n")
        sys.stdout.flush()
    else:
        lines.read()
        time.sleep(int(wait))
        peer.sendall(b"answer\n")
    lines.close()
    peer.close()


server = socket.create_server(("10.77.0.1", 9000))
print("ready", flush=True)
while True:
    threading.Thread(target=serve, args=(server.accept()[0],)).start()
