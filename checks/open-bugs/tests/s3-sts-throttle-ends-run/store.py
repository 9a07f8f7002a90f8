# A store, and a token service that refuses the first request for each role. The role's name is the code that it refuses with.
import time
import urllib.parse as U
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from mocks3 import Store, iso

refused = set()


class Tokens(BaseHTTPRequestHandler):
    def log_message(*_):
        pass

    def do_POST(r):
        form = r.rfile.read(int(r.headers.get("content-length", 0))).decode()
        role = dict(U.parse_qsl(r.path.partition("?")[2] or form))["RoleArn"]
        code = role.split("/")[-1]
        if role not in refused:
            refused.add(role)
            status = 503 if code == "ServiceUnavailable" else 400
            body = f"<ErrorResponse><Error><Type>Sender</Type><Code>{code}</Code><Message>try later</Message></Error></ErrorResponse>"
        else:
            status, body = (
                200,
                (
                    "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>"
                    "<AccessKeyId>test-key</AccessKeyId><SecretAccessKey>test-secret</SecretAccessKey><SessionToken>t</SessionToken>"
                    f"<Expiration>{iso(time.time() + 3600)}</Expiration></Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
                ),
            )
        r.send_response(status)
        r.send_header("Content-Length", len(body))
        r.end_headers()
        r.wfile.write(body.encode())


tokens = ThreadingHTTPServer(("127.0.0.1", 0), Tokens)
print(Store().serve(), tokens.server_port, flush=True)
tokens.serve_forever()
