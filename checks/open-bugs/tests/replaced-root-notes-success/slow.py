"""Passes connections from port 9001 to the store's PORT. While the file `slow` exists, a PUT of a run's success waits."""

import os
import re
import socket
import sys
import threading
import time


def copy(source, target):
    try:
        while data := source.recv(65536):
            while re.match(rb"PUT \S*/success-", data) and os.path.exists("slow"):
                open("held", "w").close()
                time.sleep(0.05)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass


listener = socket.create_server(("127.0.0.1", 9001))
while True:
    near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    for ends in (near, far), (far, near):
        threading.Thread(target=copy, args=ends, daemon=True).start()
