"""TCP relays: the load balancer, and the links that can be cut."""

import contextlib
import socket
import threading
from collections.abc import Callable

LOOPBACK = "127.0.0.1"


class Relay:
    def __init__(self, choose_port: Callable[[], int]) -> None:
        # While it is clear, nothing passes and nothing is refused.
        self.is_whole = threading.Event()
        self.is_whole.set()
        self._choose_port = choose_port
        self._listener = socket.create_server((LOOPBACK, 0), backlog=1024)
        self._clients: dict[socket.socket, int] = {}
        self.port: int = self._listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def hang_up(self, port: int) -> None:
        """Ends the connections to one server."""
        for client, chosen in self._clients.copy().items():
            if chosen == port:
                with contextlib.suppress(OSError):
                    client.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        while True:
            threading.Thread(target=self._serve, args=[self._listener.accept()[0]], daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        port = self._clients[client] = self._choose_port()
        with client, contextlib.suppress(OSError), socket.create_connection((LOOPBACK, port)) as server:
            requests = threading.Thread(target=self._copy, args=[client, server], daemon=True)
            requests.start()
            self._copy(server, client)
            requests.join()
        del self._clients[client]

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self.is_whole.wait()
                sink.sendall(data)
        self.is_whole.wait()
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
