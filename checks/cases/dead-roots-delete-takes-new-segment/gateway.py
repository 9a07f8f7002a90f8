"""Passes port 9001 on to 9000, but leaves a run's first removal of 0.ts unanswered.

Under late/ it reaches the store once a playlist names the next 0.ts. The file `lists` has each playlist that was put.
"""

import http.client
import os
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

held = []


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
        removes = self.command == "DELETE" and self.path.endswith("/0.ts")
        if removes and not os.path.exists("held"):
            if "/late/" in self.path:
                held.append(request)
            open("held", "w").close()
            self.rfile.read()
            return
        status, headers, body = send(request)
        if self.command == "PUT" and "/list" in self.path:
            if held and b"0.ts" in request[2]:
                send(held.pop())
            with open("lists", "ab") as lists:
                lists.write(request[2] + b"\n")
        self.send_response_only(status)
        for name, value in {"content-length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", 9001), Handler).serve_forever()
