"""A client for the run service's API."""

import json
import urllib.request
from dataclasses import dataclass
from typing import Any

REQUEST_TIMEOUT_S = 120


@dataclass(frozen=True)
class Service:
    url: str
    token: str

    def call(self, method: str, path: str, body: object = None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/v1/{path}", data, headers, method=method)
        with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
            return json.load(response)

    def ids(self, status: str) -> set[str]:
        found: set[str] = set()
        query = ""
        while True:
            page = self.call("GET", f"runs?status={status}&limit=1000{query}")
            found.update(run["id"] for run in page["runs"])
            if page["next"] is None:
                return found
            query = f"&before={page['next']}"
