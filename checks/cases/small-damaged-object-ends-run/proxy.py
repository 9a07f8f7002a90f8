"""proxy.py STORE_PORT: passes requests on, and changes one byte of the next answer that has MARKER in it, once the file `flip` is there."""

import http.client
import http.server
import os
import sys


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
        store.putrequest(self.command, self.path, True, True)
        for name, value in self.headers.items():
            store.putheader(name, value)
        store.endheaders()
        answer = store.getresponse()
        body = answer.read()
        if b"MARKER" in body and os.path.exists("flip"):
            os.remove("flip")
            body = body.replace(b"MARKER", b"mARKER")
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding" and (name.lower() != "content-length" or self.command == "HEAD"):
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_HEAD = do_GET


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
