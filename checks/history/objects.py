"""A bucket that can only be read, served by the trial itself, so that it lies inside the trial's network."""

import contextlib
import hashlib
import os
import threading
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from urllib.parse import parse_qsl, urlsplit

import store

_DATE = "Thu, 01 Jan 2026 00:00:00 GMT"
_LISTED_DATE = "<LastModified>2026-01-01T00:00:00Z</LastModified>"
# By key. Every bucket has them.
CONTENT: dict[str, bytes] = {}


class _Server(ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 1024


def serve() -> None:
    """Processes that start from now on use it."""
    server = _Server((store.LOOPBACK, 0), _Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(store.environment(store.LOOPBACK, server.server_address[1]))


def _etag(key: str) -> str:
    return f'"{hashlib.sha256(CONTENT[key]).hexdigest()}"'


def _listing(prefix: str, by_level: bool) -> bytes:
    def entry(key: str) -> str:
        name, slash, _ = key.removeprefix(prefix).partition("/")
        if by_level and slash:
            return f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
        about = f"<Size>{len(CONTENT[key])}</Size><ETag>{_etag(key)}</ETag>{_LISTED_DATE}"
        return f"<Contents><Key>{key}</Key>{about}</Contents>"

    entries = dict.fromkeys(entry(key) for key in sorted(CONTENT) if key.startswith(prefix))
    return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        query, key = dict(parse_qsl(url.query)), url.path[1:].partition("/")[2]
        if "list-type" in query:
            return self._answer(HTTPStatus.OK, {}, _listing(query.get("prefix", ""), "delimiter" in query))
        if key not in CONTENT:
            return self._answer(HTTPStatus.NOT_FOUND, {}, b"")
        data, headers = CONTENT[key], {"ETag": _etag(key), "Last-Modified": _DATE}
        if "Range" not in self.headers:
            return self._answer(HTTPStatus.OK, headers, data)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        headers["Content-Range"] = f"bytes {first}-{last}/{len(data)}"
        return self._answer(HTTPStatus.PARTIAL_CONTENT, headers, data[first : last + 1])

    def do_HEAD(self) -> None:
        self.do_GET()

    def _answer(self, status: HTTPStatus, headers: dict[str, str], body: bytes) -> None:
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)
