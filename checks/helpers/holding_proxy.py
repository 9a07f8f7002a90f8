"""Passes connections on to a port. Each request takes 0.2 s, and waits while the file `away` exists."""

import asyncio
import os
import sys


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_request: bool) -> None:
    try:
        while data := await reader.read(1 << 20):
            if is_request:
                while os.path.exists("away"):
                    await asyncio.sleep(0.02)
                await asyncio.sleep(0.2)
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    answers, requests = await asyncio.open_connection("127.0.0.1", int(sys.argv[2]))
    await asyncio.gather(copy(reader, requests, True), copy(answers, writer, False))


async def main() -> None:
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]))).serve_forever()


asyncio.run(main())
