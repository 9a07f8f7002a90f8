"""Passes port 9001 on to 9000. Parts of uploads wait while there is a file `slow`."""

import http.client
import os
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def send(request):
    connection = http.client.HTTPConnection("127.0.0.1", 9000)
    connection.request(*request)
    answer = connection.getresponse()
    return (
        answer.status,
        {name.lower(): value for name, value in answer.getheaders() if name != "Transfer-Encoding"},
        answer.read(),
    )


class Handler(BaseHTTPRequestHandler):
    def serve(self):
        request = (
            self.command,
            self.path,
            self.rfile.read(int(self.headers.get("Content-Length", 0))),
            dict(self.headers),
        )
        while "partNumber" in self.path and os.path.exists("slow"):
            time.sleep(0.1)
        status, headers, body = send(request)
        self.send_response_only(status)
        for name, value in {"content-length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", 9001), Handler).serve_forever()
