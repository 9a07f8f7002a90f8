"""Passes port 9001 on to port 9000, and lists the lengths of the answers' pieces in the file `lengths`.

While the file `armed` exists, it changes one byte of the next answer with `amount=100`, and removes that file,
unless there is one called `always`.
"""

import asyncio
import os


async def pass_on(reader, writer, is_answer):
    while data := await reader.read(1 << 16):
        if is_answer and b"amount=100" in data and os.path.exists("armed"):
            if not os.path.exists("always"):
                os.remove("armed")
            data = data.replace(b"amount=100", b"amount=900", 1)
        if is_answer:
            with open("lengths", "a") as lengths:
                print(len(data), file=lengths)
        writer.write(data)
        await writer.drain()
    writer.close()


async def serve(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", 9000)
    await asyncio.gather(pass_on(reader, far_writer, False), pass_on(far_reader, writer, True), return_exceptions=True)


async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", 9001)).serve_forever()


asyncio.run(main())
