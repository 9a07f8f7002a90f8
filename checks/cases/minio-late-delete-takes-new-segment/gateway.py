"""Passes port 9001 on to 9000. It answers 504 to the first removal of late/0.ts, which reaches the store once a playlist names the next 0.ts.

It turns the first removal of busy/0.ts away. The file `lists` has each playlist that was put.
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
        if request[:2] == ("DELETE", "/test/late/0.ts") and not os.path.exists("held"):
            open("held", "w").close()
            held.append(request)
            status, headers, body = 504, {}, b""
        elif request[:2] == ("DELETE", "/test/busy/0.ts") and not os.path.exists("declined"):
            open("declined", "w").close()
            status, headers, body = 503, {}, b"<Error><Code>SlowDown</Code></Error>"
        else:
            status, headers, body = send(request)
            if held and b"0.ts" in request[2]:
                send(held.pop())
            if self.command == "PUT" and "/list" in self.path:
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
