"""Passes port 9900 on to a port. The connection of the first removal of each object breaks instead."""

import asyncio
import sys

refused = set()


async def pass_on(reader, writer):
    while data := await reader.read(1 << 16):
        line = data.split(b"\r\n")[0]
        if line.startswith(b"DELETE") and b"uploadId" not in line and line not in refused:
            refused.add(line)
            break
        writer.write(data)
        await writer.drain()
    writer.close()


async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    await asyncio.gather(pass_on(reader, far_writer), pass_on(far_reader, writer), return_exceptions=True)


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", 9900)).serve_forever()


asyncio.run(main())
