"""A store on 127.0.0.1:9000 that keeps only the sizes of what it gets, and wants all parts but the last to have one size."""

import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

uploads, objects = {}, {}


class Store(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def reply(self, status, body="", headers={}):
        self.send_response(status)
        for item in {
            "Content-Length": len(body),
            "ETag": '"tag"',
            "Last-Modified": self.date_time_string(),
            **headers,
        }.items():
            self.send_header(*item)
        self.end_headers()
        self.wfile.write(body.encode())

    def serve(self):
        key, _, query = self.path.partition("?")
        query = dict(parse_qsl(query, True))
        size = left = int(self.headers["Content-Length"] or 0)
        room = memoryview(bytearray(min(size, 1 << 18)))
        while left:
            left -= self.rfile.readinto(room[:left]) or left
        if self.command == "HEAD":
            return self.reply(200, "", objects[key]) if key in objects else self.reply(404)
        if self.command == "POST" and "uploads" in query:
            uploads[key] = (
                {},
                {name: value for name, value in self.headers.items() if name.lower().startswith("x-amz-meta-")},
            )
            return self.reply(
                200, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
            )
        if "uploadId" not in query:
            return self.reply(403, "<Error><Code>AccessDenied</Code></Error>")
        if key not in uploads:
            return self.reply(404, "<Error><Code>NoSuchUpload</Code></Error>")
        parts, metadata = uploads[key]
        if self.command == "PUT":
            parts[int(query["partNumber"])] = size
            return self.reply(200)
        if self.command != "POST":
            return self.reply(403, "<Error><Code>AccessDenied</Code></Error>")
        *full, last = (size for _, size in sorted(parts.items()))
        if len(set(full)) > 1 or full and last > full[0]:
            print(f"refused {len(parts)} parts with the sizes {sorted(set(full))}", file=sys.stderr, flush=True)
            return self.reply(400, "<Error><Code>InvalidPart</Code></Error>")
        objects[key] = {**metadata, "Content-Length": sum(full) + last}
        del uploads[key]
        self.reply(200, '<CompleteMultipartUploadResult><ETag>"tag"</ETag></CompleteMultipartUploadResult>')

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


ThreadingHTTPServer(("127.0.0.1", 9000), Store).serve_forever()
