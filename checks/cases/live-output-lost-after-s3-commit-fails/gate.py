"""Passes requests to the store on port ARGV[1]. While the file `refuse` exists, a completion gets 403. While `hold` exists, one waits,
and its path is in the file `held`. It then goes on, whether or not its sender lives, unless `drop` exists."""

import http.client
import os
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Gate(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() != "transfer-encoding" and (name.lower() != "content-length" or self.command == "HEAD"):
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def relay(self):
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        if self.command == "POST" and "uploadId=" in self.path:
            if os.path.exists("refuse"):
                return self.answer(403, [], b"<Error><Code>AccessDenied</Code></Error>")
            if os.path.exists("hold") and not os.path.exists("held"):
                with open("held", "w") as note:
                    note.write(self.path[1:])
                while os.path.exists("hold"):
                    time.sleep(0.05)
                if os.path.exists("drop"):
                    return
        store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
        store.request(self.command, self.path, body, dict(self.headers))
        reply = store.getresponse()
        self.answer(reply.status, reply.getheaders(), reply.read())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", 9900), Gate).serve_forever()
