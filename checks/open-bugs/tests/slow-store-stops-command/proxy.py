"""Passes requests on to a store, each after as many seconds as the file `delay` says."""

import http.client
import http.server
import pathlib
import sys
import time


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def go(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        time.sleep(float(pathlib.Path("delay").read_text() or 0))
        store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
        store.request(self.command, self.path, body, dict(self.headers))
        answer = store.getresponse()
        data = answer.read()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("transfer-encoding", "content-length"):
                self.send_header(name, value)
        length = answer.getheader("content-length", 0) if self.command == "HEAD" else len(data)
        self.send_header("content-length", length)
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = go


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
pathlib.Path("port").write_text(str(server.server_port))
server.serve_forever()
