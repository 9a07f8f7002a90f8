"""Passes port 9001 on to a store at port 9000. If the file `armed` exists, the next conditional completion meets a conflict: it gets 409.
That upload can't be completed any more, since S3's reference for CompleteMultipartUpload says that it must be begun again.
`armed` has the later answer: 409 again, or 404. Each refusal gets a line in `refused`.
"""

import os
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

spoilt = {}
CODES = {409: "ConditionalRequestConflict", 404: "NoSuchUpload"}


class Handler(BaseHTTPRequestHandler):
    def answer(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("connection", "close")
        self.end_headers()
        self.wfile.write(body)

    def relay(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        status = self.command == "POST" and spoilt.get(self.path)
        if (
            self.command == "POST"
            and (self.headers["if-match"] or self.headers["if-none-match"])
            and os.path.exists("armed")
        ):
            status, spoilt[self.path] = 409, int(open("armed").read())
            os.remove("armed")
        if status:
            print(status, file=open("refused", "a"))
            return self.answer(status, [], f"<Error><Code>{CODES[status]}</Code></Error>".encode())
        store = HTTPConnection("127.0.0.1", 9000)
        store.request(self.command, self.path, body, dict(self.headers))
        answer = store.getresponse()
        self.answer(answer.status, answer.getheaders(), answer.read())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


ThreadingHTTPServer(("127.0.0.1", 9001), Handler).serve_forever()
