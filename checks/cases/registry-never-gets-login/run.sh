#!/bin/bash
# A registry asks for a login at `/v2/`, where Docker looks first, and answers 403 or 404 to an anonymous request for a
# private manifest. The login is never sent, so an image that 0.3.0 pulled now fails the run, with a message that blames
# the login.
. "$(dirname "$0")/../lib.sh"
export no_proxy=127.0.0.1
cat > registry.py <<'P'
import hashlib, io, json, os, tarfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
OCI, FILES = "application/vnd.oci.image.", {}
def add(kind, content, tag=None):
    digest = "sha256:" + hashlib.sha256(content).hexdigest()
    FILES[digest] = FILES[tag] = (OCI + kind, content)
    return {"mediaType": OCI + kind, "digest": digest, "size": len(content)}
with tarfile.open(fileobj=(out := io.BytesIO()), mode="w", dereference=True) as tar:
    tar.add("/bin/busybox", "busybox")
config = add("config.v1+json", b'{"os": "linux", "architecture": "amd64"}')
add("manifest.v1+json", json.dumps({"schemaVersion": 2, "config": config, "layers": [add("layer.v1.tar", out.getvalue())]}).encode(), "1")
class Handler(BaseHTTPRequestHandler):
    def reply(self, code, body, **headers):
        self.send_response(code)
        for name, value in {"Content_Length": len(body), **headers}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)
    def do_GET(self):
        proof, anonymous = self.headers["Authorization"], int(open("anonymous").read())
        if self.path.startswith("/token"):
            return self.reply(200, json.dumps({"token": "good" if proof == "Basic dTpw" else "none"}).encode())
        if proof == "Bearer good":
            kind, content = FILES.get(self.path.rpartition("/")[2], ("application/json", b"{}"))
            return self.reply(200, content, Content_Type=kind)
        if self.path == "/v2/" or anonymous == 401:
            return self.reply(401, b"{}", WWW_Authenticate='Bearer realm="http://127.0.0.1:5000/token",service="r"')
        self.reply(anonymous, b'{"errors": [{"code": "DENIED", "message": "Unauthenticated request"}]}')
ThreadingHTTPServer(("127.0.0.1", 5000), Handler).serve_forever()
P
echo 401 > anonymous; bg python3 registry.py 2> registry.log; until_ 'curl -s 127.0.0.1:5000/v2/'
export DOCKER_CONFIG=$W; echo '{"auths": {"127.0.0.1:5000": {"auth": "dTpw"}}}' > config.json
echo 'treatment main() { exec(["/busybox", "echo", "ran"]) on engine(image: "127.0.0.1:5000/private:1") | stdout() }' > p.flow
OFFSHOOT_IMAGE_STORE=$W/first "$OFFSHOOT" run -q p.flow || exit 2
echo 403 > anonymous
OFFSHOOT_IMAGE_STORE=$W/second "$OFFSHOOT" run -q p.flow || exit 1
