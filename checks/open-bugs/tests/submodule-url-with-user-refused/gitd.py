"""Serves the bare repositories in ./repos, with LFS, on loopback. Usage: gitd.py PORT

While the file `busy-PORT` exists, every answer is 503. With `login-PORT`, it wants that USER:PASSWORD.
With `moved-PORT`, it redirects there once the login is right. Requests go to `requests-PORT`.
"""

import base64
import gzip
import json
import os
import subprocess
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT = int(sys.argv[1])


def setting(name):
    try:
        return open(f"{name}-{PORT}").read().strip()
    except FileNotFoundError:
        return None


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, status, headers={}, body=b""):
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.headers.get("Content-Encoding") == "gzip":
            body = gzip.decompress(body)
        login = base64.b64decode(self.headers.get("Authorization", "Basic ")[6:]).decode()
        with open(f"requests-{PORT}", "a") as log:
            print(self.command, self.path, login, file=log)
        path, _, query = self.path.partition("?")
        repo, is_lfs, rest = path.partition("/info/lfs/")
        if setting("busy") is not None:
            return self.reply(503)
        is_open = setting("open-refs") is not None and path.endswith("/info/refs")
        if setting("login") not in (None, login) and not is_open:
            return self.reply(401, {"WWW-Authenticate": 'Basic realm="git"'})
        if setting("moved"):
            return self.reply(307, {"Location": setting("moved") + self.path})
        if rest == "objects/batch":

            def link(it):
                return {"download": {"href": f"http://127.0.0.1:{PORT}{repo}/info/lfs/{it['oid']}"}}

            answer = {"objects": [{**it, "actions": link(it)} for it in json.loads(body)["objects"]]}
            return self.reply(200, {"Content-Type": "application/vnd.git-lfs+json"}, json.dumps(answer).encode())
        if is_lfs:
            try:
                return self.reply(200, {}, open(f"repos{repo}/lfs/objects/{rest[:2]}/{rest[2:4]}/{rest}", "rb").read())
            except FileNotFoundError:
                return self.reply(404)
        env = dict(
            os.environ,
            GIT_PROJECT_ROOT=os.path.abspath("repos"),
            GIT_HTTP_EXPORT_ALL="1",
            PATH_INFO=path,
            QUERY_STRING=query,
            REQUEST_METHOD=self.command,
            CONTENT_TYPE=self.headers.get("Content-Type", ""),
            GIT_PROTOCOL=self.headers.get("Git-Protocol", ""),
        )
        head, _, content = subprocess.run(
            ["git", "http-backend"], env=env, input=body, capture_output=True
        ).stdout.partition(b"\r\n\r\n")
        headers = dict(line.split(": ", 1) for line in head.decode().split("\r\n"))
        self.reply(int(headers.pop("Status", "200")[:3]), headers, content)

    do_GET = do_POST = serve


ThreadingHTTPServer(("127.0.0.1", PORT), Handler).serve_forever()
