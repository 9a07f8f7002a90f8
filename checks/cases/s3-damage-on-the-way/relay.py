"""Relays to the store at $AWS_ENDPOINT_URL, and changes the word MARK to MURK in one body.

That is the next request's while the file `spoil-request` exists, and the next answer's while `spoil-answer` does. The file is
then removed, unless `always` exists. While `hold` exists, a range that starts after 6 MB waits.
"""

import http.client
import os
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

turn = threading.Lock()


def spoilt(body: bytes, flag: str) -> bytes:
    with turn:
        if b"MARK" not in body or not os.path.exists(flag):
            return body
        if not os.path.exists("always"):
            os.remove(flag)
        return body.replace(b"MARK", b"MURK", 1)


class Relay(BaseHTTPRequestHandler):
    def serve(self) -> None:
        body = spoilt(self.rfile.read(int(self.headers.get("Content-Length", 0))), "spoil-request")
        start = re.match(r"bytes=(\d+)", self.headers.get("Range", ""))
        while start and int(start[1]) > 6_000_000 and os.path.exists("hold"):
            time.sleep(0.05)
        store = http.client.HTTPConnection(os.environ["AWS_ENDPOINT_URL"].removeprefix("http://"))
        store.request(self.command, self.path, body, dict(self.headers))
        answer = store.getresponse()
        body = spoilt(answer.read(), "spoil-answer")
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


ThreadingHTTPServer.request_queue_size = 128
server = ThreadingHTTPServer(("127.0.0.1", 0), Relay)
print(server.server_port, flush=True)
server.serve_forever()
