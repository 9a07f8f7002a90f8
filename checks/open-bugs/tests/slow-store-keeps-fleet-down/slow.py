"""A relay that lets a store answer only so many requests a second, in the order in which they came.

Usage: slow.py PORT STORE_PORT FILE. FILE holds "RATE DELAY", and is read ten times a second. A request whose client has left
is dropped without using the store's time. FILE.counts gets a line each second, with the requests that came and the longest wait.
"""

import asyncio
import collections
import json
import re
import sys
import time

port, store, control = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
rate, delay, queue, counts, waited = 0, 0, collections.deque(), collections.Counter(), 0
HEAD = re.compile(rb"(GET|PUT|POST|HEAD|DELETE) (/\S*) HTTP/1.1\r\n")


def kind(method, path):
    known = re.search(rb"pulses|take-overs|events|journal|stdout|fence|log", path)
    return (method + b" " + (known[0] if known else b"other")).decode()


class Side(asyncio.Protocol):
    def __init__(self, other=None):
        self.other, self.held, self.waits, self.gone = other, [], False, False

    def connection_made(self, transport):
        self.transport, self.is_client = transport, self.other is None
        if self.is_client:
            asyncio.ensure_future(self.dial())

    async def dial(self):
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(lambda: Side(self), "127.0.0.1", store)
        except OSError:
            return self.transport.close()
        self.other.transport.close() if self.gone else self.flush()

    def flush(self):
        if self.other and not self.waits:
            self.other.transport.writelines(self.held)
            self.held = []

    def release(self):
        self.waits = False
        self.flush()

    def data_received(self, data):
        if self.is_client and (head := HEAD.match(data)):
            counts[kind(*head.groups())] += 1
            if rate or delay:
                self.waits = True
                queue.append((time.time(), self))
        self.held.append(data)
        self.flush()

    def connection_lost(self, _):
        self.gone = True
        if self.other:
            self.other.transport.close()


async def main():
    global rate, delay, waited
    loop = asyncio.get_running_loop()
    await loop.create_server(Side, "127.0.0.1", port, backlog=4096)
    last, read_at, told_at, credit = time.time(), 0, time.time(), 0
    while True:
        await asyncio.sleep(0.004)
        now = time.time()
        if now > read_at + 0.1:
            read_at = now
            try:
                rate, delay = map(float, open(control).read().split())
            except (OSError, ValueError):
                pass
        credit, last = min(credit + (now - last) * rate, max(1, rate / 10)), now
        while queue and (credit >= 1 or not rate or queue[0][1].gone):
            came, side = queue.popleft()
            if not side.gone:
                credit -= bool(rate)
                waited = max(waited, now - came)
                loop.call_later(delay, side.release)
        if now > told_at + 1:
            with open(control + ".counts", "a") as file:
                print(
                    json.dumps(
                        {
                            "time": now,
                            "came": sum(counts.values()),
                            "wait": round(waited, 2),
                            "queue": len(queue),
                            "kinds": counts,
                        }
                    ),
                    file=file,
                )
            told_at, waited = now, 0
            counts.clear()


asyncio.run(main())
