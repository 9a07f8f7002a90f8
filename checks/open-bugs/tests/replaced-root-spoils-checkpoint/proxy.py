"""proxy.py PORT STORE_PORT: passes requests on, but holds a write of a checkpoint's manifest until `release` exists."""

import http.client
import http.server
import os
import sys
import time


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        is_held = self.command == "PUT" and "/checkpoints" in self.path and "manifest" in self.path
        if is_held:
            open("held", "w").close()
            while not os.path.exists("release"):
                time.sleep(0.05)
        store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2]))
        store.request(self.command, self.path, body, dict(self.headers))
        answer = store.getresponse()
        content = answer.read()
        if is_held:
            open("passed", "w").close()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        if answer.getheader("content-length") is None:
            self.send_header("content-length", len(content))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay


server = http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Proxy)
server.handle_error = lambda *_: None
server.serve_forever()
