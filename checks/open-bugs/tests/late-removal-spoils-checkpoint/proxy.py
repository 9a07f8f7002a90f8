"""proxy.py PORT STORE_PORT: passes requests on, but holds a checkpoint's while `hold-METHOD` exists."""

import http.client
import http.server
import os
import sys
import time


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        is_pack = "/checkpoints" in self.path.split("?")[0] and "manifest" not in self.path
        method = "DELETE" if b"<Delete" in body[:200] and b"/checkpoints" in body else self.command
        is_held = (is_pack or method != self.command and b"manifest" not in body) and os.path.exists(f"hold-{method}")
        if is_held:
            open(f"held-{method}", "w").close()
            while os.path.exists(f"hold-{method}"):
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
