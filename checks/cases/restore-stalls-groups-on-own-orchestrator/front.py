"""An orchestrator that knows only the documented protocol, on port 7402. The built-in one on 7400 does its work."""

import asyncio
import json


async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    greeting = await reader.readline()
    if greeting and json.loads(greeting)["type"] == "hello":
        replies, requests = await asyncio.open_connection("127.0.0.1", 7400)
        requests.write(greeting)
        await replies.readline()
        writer.write(b'{"type": "welcome"}\n')
        await asyncio.gather(copy(reader, requests), copy(replies, writer))
    writer.close()


async def main() -> None:
    server = await asyncio.start_server(serve, "127.0.0.1", 7402)
    await server.serve_forever()


asyncio.run(main())
