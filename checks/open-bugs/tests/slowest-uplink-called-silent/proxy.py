"""Passes connections on to a port, and prints when a part is sent anew while its earlier try is still arriving."""

import asyncio
import re
import sys
import time

TRIES = {}


async def copy(reader, writer):
    own = {}
    try:
        while data := await reader.read(1 << 20):
            if part := re.match(rb"PUT (\S*partNumber=(\d+)\S*)", data):
                earlier = TRIES.get(part[1])
                if earlier and time.monotonic() - earlier["at"] < 5:
                    print(
                        f"part {int(part[2])} was sent anew, though its bytes were still arriving",
                        flush=True,
                    )
                own = TRIES[part[1]] = {}
            own["at"] = time.monotonic()
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def serve(reader, writer):
    answers, requests = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    await asyncio.gather(copy(reader, requests), copy(answers, writer))


async def main():
    server = await asyncio.start_server(serve, "10.9.0.1", 9900)
    await server.serve_forever()


asyncio.run(main())
