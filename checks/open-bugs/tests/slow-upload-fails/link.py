"""Usage: link.py PORT BYTES_PER_SECOND. Relays to the service. All connections share that rate toward it, and nothing is lost."""

import asyncio
import sys

port, rate = map(int, sys.argv[1:])


async def main():
    link = asyncio.Lock()

    async def copy(reader, writer, is_slow):
        try:
            while data := await reader.read(2048):
                if is_slow:
                    async with link:
                        await asyncio.sleep(len(data) / rate)
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def relay(reader, writer):
        answers, requests = await asyncio.open_connection("127.0.0.1", 7410)
        await asyncio.gather(copy(reader, requests, True), copy(answers, writer, False))

    await (await asyncio.start_server(relay, "127.0.0.1", port)).serve_forever()


asyncio.run(main())
