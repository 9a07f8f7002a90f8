"""Usage: distance.py PORT SERVER_PORT SECONDS FOLDER. Delays each request to a server, and counts them in FOLDER."""

import asyncio
import os
import sys
from pathlib import Path
from typing import cast

_PROCESSES = 8
_METHODS = (b"GET /", b"PUT /", b"HEAD /", b"POST /", b"DELETE /")


class _Answers(asyncio.Protocol):
    def __init__(self, client: asyncio.Transport) -> None:
        self._client = client

    def data_received(self, data: bytes) -> None:
        self._client.write(data)

    def connection_lost(self, _: Exception | None) -> None:
        self._client.close()


class _Requests(asyncio.Protocol):
    count = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._travelling: asyncio.Queue[tuple[float, bytes] | None] = asyncio.Queue()
        self._task = asyncio.create_task(self._forward(cast(asyncio.Transport, transport)))

    def data_received(self, data: bytes) -> None:
        _Requests.count += data.startswith(_METHODS)
        self._travelling.put_nowait((asyncio.get_running_loop().time() + float(sys.argv[3]), data))

    def connection_lost(self, _: Exception | None) -> None:
        self._travelling.put_nowait(None)

    async def _forward(self, client: asyncio.Transport) -> None:
        loop = asyncio.get_running_loop()
        server, _ = await loop.create_connection(lambda: _Answers(client), "127.0.0.1", int(sys.argv[2]))
        while piece := await self._travelling.get():
            await asyncio.sleep(piece[0] - loop.time())
            server.write(piece[1])
        server.close()


async def _serve() -> None:
    loop, counted = asyncio.get_running_loop(), Path(sys.argv[4], f"{os.getpid()}.count")
    await loop.create_server(_Requests, "127.0.0.1", int(sys.argv[1]), reuse_port=True, backlog=4096)
    while True:
        counted.with_suffix(".new").write_text(str(_Requests.count))
        counted.with_suffix(".new").rename(counted)
        await asyncio.sleep(0.2)


if __name__ == "__main__":
    all(os.fork() for _ in range(_PROCESSES - 1))
    asyncio.run(_serve())
