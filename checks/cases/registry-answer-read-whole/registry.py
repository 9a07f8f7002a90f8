"""A registry on 127.0.0.1:5000 with one image of busybox. While the file `broken` exists, a layer gets an error page of that many MB."""

import hashlib
import io
import json
import os
import platform
import tarfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FILES = {}


def add(kind, content):
    digest, kind = "sha256:" + hashlib.sha256(content).hexdigest(), "application/vnd.oci.image." + kind
    FILES[digest] = FILES["1"] = kind, content
    return {"mediaType": kind, "digest": digest, "size": len(content)}


with tarfile.open(fileobj=(layer := io.BytesIO()), mode="w") as tar:
    for name, content in [
        ("bin/busybox", open("/bin/busybox", "rb").read()),
        ("etc/rules/one", b""),
        ("etc/rules/two", b""),
    ]:
        entry = tarfile.TarInfo(name)
        entry.size, entry.mode = len(content), 0o755
        tar.addfile(entry, io.BytesIO(content))
config = {"os": "linux", "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()]}
parts = {
    "config": add("config.v1+json", json.dumps(config).encode()),
    "layers": [add("layer.v1.tar", layer.getvalue())],
}
add("manifest.v1+json", json.dumps({"schemaVersion": 2, **parts}).encode())


class Registry(BaseHTTPRequestHandler):
    def do_GET(self):
        status, (kind, content), times = 200, FILES.get(self.path.rpartition("/")[2], ("application/json", b"{}")), 1
        if "layer" in kind and os.path.exists("broken"):
            status, content, times = 404, b"x" * 10**6, int(open("broken").read())
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", len(content) * times)
        self.end_headers()
        for _ in range(times):
            self.wfile.write(content)


ThreadingHTTPServer(("127.0.0.1", 5000), Registry).serve_forever()
