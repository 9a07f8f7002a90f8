"""proxy.py PORT STORE_PORT: passes bytes on, but holds the write of 0.ts until the file `release` exists."""

import asyncio
import os
import re
import sys


async def serve(client_in, client_out):
    store_in, store_out = await asyncio.open_connection("127.0.0.1", sys.argv[2])
    was_held = False

    async def answers():
        while data := await store_in.read(65536):
            if was_held:
                open("passed", "w").close()
            client_out.write(data)
        client_out.close()

    task = asyncio.create_task(answers())
    while data := await client_in.read(65536):
        if re.match(rb"PUT \S*/0\.ts", data):
            was_held = True
            open("held", "w").close()
            while not os.path.exists("release"):
                await asyncio.sleep(0.05)
        store_out.write(data)
    await task


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", sys.argv[1])).serve_forever()


asyncio.run(main())
