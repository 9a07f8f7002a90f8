"""proxy.py PORT STORE_PORT SECONDS: passes requests on.

From the first that names a run's record, all connections are closed for SECONDS.
"""

import contextlib
import socket
import sys
import threading
import time

port, store, seconds = map(int, sys.argv[1:])
outage_ends: list[float] = []


def copy(source: socket.socket, sink: socket.socket, is_request: bool) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if is_request and not outage_ends and b"record" in data.split(b"\r\n")[0]:
                outage_ends.append(time.time() + seconds)
                print("the outage begins", flush=True)
                threading.Timer(seconds, lambda: print("the outage ends", flush=True)).start()
            if outage_ends and time.time() < outage_ends[0]:
                break
            sink.sendall(data)
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


server = socket.create_server(("127.0.0.1", port))
print("ready", flush=True)
while True:
    client, upstream = server.accept()[0], socket.create_connection(("127.0.0.1", store))
    threading.Thread(target=copy, args=(client, upstream, True), daemon=True).start()
    threading.Thread(target=copy, args=(upstream, client, False), daemon=True).start()
