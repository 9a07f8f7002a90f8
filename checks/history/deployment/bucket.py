"""The check's own access to the deployment's object storage, which needs no keys."""

import http.client
import time
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

from deployment.service_api import OUTAGE_SECONDS_MAX, exchange
from deployment.site import BUCKET, STORE_PORT

_NOT_FOUND = 404
_SERVER_ERROR = 500
# Short, so that a request that met a partition doesn't wait for TCP to try again.
_ANSWER_SECONDS_MAX = 3


class Bucket:
    def __init__(self, machine: str, port: int = STORE_PORT) -> None:
        self._port = port
        self._machine = machine
        self._copied: dict[str, str] = {}

    def create(self) -> None:
        """Returns once the server stores data, which is long after it first answers."""
        self._ask("PUT", "")
        # A new SeaweedFS takes its first put at once, and holds up the others until it is 15 s old.
        for _ in range(2):
            self.put("ready", bytes(4096))

    def put(self, key: str, data: bytes) -> None:
        if (code := self._ask("PUT", f"/{quote(key)}", data)[0]) != http.client.OK:
            raise OSError(f"the store answered {code} to a put of {key}")

    def remove(self, prefix: str) -> None:
        for key in self._versions(prefix):
            self._ask("DELETE", f"/{quote(key)}")

    def mirror(self, prefix: str, folder: Path) -> None:
        """Makes `folder` hold exactly the objects under `prefix`, which ends with a slash."""
        listed = {folder / key.removeprefix(prefix): (key, tag) for key, tag in self._versions(prefix).items()}
        for path in [path for path in folder.rglob("*") if path.is_file() and path not in listed]:
            path.unlink()
        for path, (key, tag) in listed.items():
            if self._copied.get(key) != tag or not path.exists():
                code, data = self._ask("GET", f"/{quote(key)}")
                path.unlink(missing_ok=True)
                if code != _NOT_FOUND:
                    path.parent.mkdir(parents=True, exist_ok=True)
                    path.write_bytes(data)
                self._copied[key] = tag

    def _versions(self, prefix: str) -> dict[str, str]:
        versions, more = {}, ""
        while True:
            page = ElementTree.fromstring(self._ask("GET", f"?list-type=2&prefix={quote(prefix)}{more}")[1])
            for entry in page.iterfind("{*}Contents"):
                versions[entry.findtext("{*}Key", "")] = entry.findtext("{*}ETag", "")
            if not (token := page.findtext("{*}NextContinuationToken")):
                return {key: tag for key, tag in versions.items() if not key.endswith("/")}
            more = f"&continuation-token={quote(token)}"

    def _ask(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        until = time.monotonic() + OUTAGE_SECONDS_MAX
        while time.monotonic() < until:
            connection = http.client.HTTPConnection(self._machine, self._port, timeout=_ANSWER_SECONDS_MAX)
            answer = exchange(connection, method, f"/{BUCKET}{path}", {}, body)
            if answer and answer[0] < _SERVER_ERROR:
                return answer
            time.sleep(0.1)
        raise TimeoutError(f"the store didn't answer for {OUTAGE_SECONDS_MAX} s")
