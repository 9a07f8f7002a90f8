"""Usage: distance.py PORT SERVER_PORT SECONDS FOLDER. Delays each request to a server, and logs them in FOLDER."""

import asyncio
import os
import sys
import time
from pathlib import Path
from typing import cast

_PROCESSES = 8
_METHODS = (b"GET /", b"PUT /", b"HEAD /", b"POST /", b"DELETE /")
_log: list[bytes] = []


class _Answers(asyncio.Protocol):
    def __init__(self, client: asyncio.Transport, unanswered: list[tuple[float, bytes]]) -> None:
        self._client, self._unanswered = client, unanswered

    def data_received(self, data: bytes) -> None:
        self._client.write(data)
        _log.extend(b"%f %f %s\n" % (sent, time.time(), request) for sent, request in self._unanswered)
        self._unanswered.clear()

    def connection_lost(self, _: Exception | None) -> None:
        self._client.close()


class _Requests(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._travelling: asyncio.Queue[tuple[float, bytes] | None] = asyncio.Queue()
        self._unanswered: list[tuple[float, bytes]] = []
        self._task = asyncio.create_task(self._forward(cast(asyncio.Transport, transport)))

    def data_received(self, data: bytes) -> None:
        if data.startswith(_METHODS):
            self._unanswered.append((time.time(), data.partition(b" HTTP/")[0]))
        self._travelling.put_nowait((asyncio.get_running_loop().time() + float(sys.argv[3]), data))

    def connection_lost(self, _: Exception | None) -> None:
        self._travelling.put_nowait(None)

    async def _forward(self, client: asyncio.Transport) -> None:
        loop = asyncio.get_running_loop()
        answers = _Answers(client, self._unanswered)
        server, _ = await loop.create_connection(lambda: answers, "127.0.0.1", int(sys.argv[2]))
        while piece := await self._travelling.get():
            await asyncio.sleep(piece[0] - loop.time())
            server.write(piece[1])
        server.close()


async def _serve() -> None:
    loop = asyncio.get_running_loop()
    await loop.create_server(_Requests, "127.0.0.1", int(sys.argv[1]), reuse_port=True, backlog=4096)
    with Path(sys.argv[4], f"{os.getpid()}.requests").open("wb", buffering=0) as file:
        while True:
            file.write(b"".join(_log))
            _log.clear()
            await asyncio.sleep(0.2)


if __name__ == "__main__":
    all(os.fork() for _ in range(_PROCESSES - 1))
    asyncio.run(_serve())
