"""Passes port 9001 on to the given one, and hides the name of the server if there is a file `hide`.

The second half of a part waits while there is a file `slow`.
"""

import http.client
import os
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def send(request):
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
    connection.request(*request)
    answer = connection.getresponse()
    return (
        answer.status,
        {name.lower(): value for name, value in answer.getheaders() if name != "Transfer-Encoding"},
        answer.read(),
    )


def halves(body):
    yield body[: len(body) // 2]
    open("halfway", "w").close()
    while os.path.exists("slow"):
        time.sleep(0.1)
    yield body[len(body) // 2 :]


class Handler(BaseHTTPRequestHandler):
    def serve(self):
        request = (
            self.command,
            self.path,
            self.rfile.read(int(self.headers.get("Content-Length", 0))),
            dict(self.headers),
        )
        if "partNumber" in self.path:
            request = (*request[:2], halves(request[2]), request[3])
        status, headers, body = send(request)
        if os.path.exists("hide"):
            headers["server"] = "nginx"
        self.send_response_only(status)
        for name, value in {"content-length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", 9001), Handler).serve_forever()
