"""Relays port 6444 to the API server. After SIGUSR1 it swallows all on the connections that are open, and serves new ones."""

import asyncio
import signal

era = 0


def stall():
    global era
    era += 1


async def relay(reader, writer, born):
    while data := await reader.read(65536):
        if born == era:
            writer.write(data)
            await writer.drain()
    if born == era:
        writer.close()


async def connect(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", 6443)
    await asyncio.gather(relay(reader, far_writer, era), relay(far_reader, writer, era), return_exceptions=True)


async def main():
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, stall)
    await (await asyncio.start_server(connect, "127.0.0.1", 6444)).serve_forever()


asyncio.run(main())
