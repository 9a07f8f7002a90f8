# A registry on 127.0.0.1:5000 with one image, of this machine's bash and busybox.
import hashlib
import io
import json
import re
import shutil
import subprocess
import tarfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

FILES = {}


def add(kind, content, tag=None):
    kind, content = (
        "application/vnd.oci.image." + kind,
        content if isinstance(content, bytes) else json.dumps(content).encode(),
    )
    digest = "sha256:" + hashlib.sha256(content).hexdigest()
    FILES[digest] = FILES[tag] = (kind, content)
    return {"mediaType": kind, "digest": digest, "size": len(content)}


with tarfile.open(fileobj=(layer := io.BytesIO()), mode="w", dereference=True) as tar:
    bash = shutil.which("bash")
    tar.add(bash, "bin/bash")
    tar.add(shutil.which("busybox"), "bin/busybox")
    for library in set(re.findall(r"/\S+", subprocess.getoutput(f"ldd {bash} {shutil.which('busybox')} | grep 0x"))):
        tar.add(library, library[1:])
    for name in set(subprocess.getoutput("busybox --list").split()) - {"busybox"}:
        link = tarfile.TarInfo("bin/" + name)
        link.type, link.linkname = tarfile.SYMTYPE, "busybox"
        tar.addfile(link)
config = add("config.v1+json", {"os": "linux", "architecture": "amd64", "config": {"Env": ["PATH=/bin"]}})
add("manifest.v1+json", {"schemaVersion": 2, "config": config, "layers": [add("layer.v1.tar", layer.getvalue())]}, "1")


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        kind, content = FILES.get(self.path.rpartition("/")[2], ("application/json", b"{}"))
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)


ThreadingHTTPServer(("127.0.0.1", 5000), Handler).serve_forever()
