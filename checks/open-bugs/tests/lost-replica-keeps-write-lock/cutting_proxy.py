"""Relays port 5440 to PostgreSQL. Once a statement has the text CUT-HERE, nothing more passes on any connection, and
none is closed: the client's machine has lost its power or its link. The argument is how many of that statement's last
bytes, its last packet, are lost too."""

import asyncio
import sys

is_cut = False


async def relay(reader, writer):
    global is_cut
    while (data := await reader.read(65536)) and not is_cut:
        is_cut = f"CUT-HERE-{sys.argv[1]}".encode() in data
        writer.write(data[: len(data) - int(sys.argv[1])] if is_cut else data)
        await writer.drain()
    if is_cut:
        await asyncio.sleep(3600)
    writer.close()


async def connect(reader, writer):
    if not is_cut:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", 5432)
        await asyncio.gather(relay(reader, far_writer), relay(far_reader, writer), return_exceptions=True)


async def main():
    await (await asyncio.start_server(connect, "127.0.0.1", 5440)).serve_forever()


asyncio.run(main())
