"""Reads from a run service."""

import http.client
import time

from deployment.site import SERVICE_PORT, Site
from observer import CLIENT_SECONDS_MAX, parse
from record import Json

# Far longer than any strike keeps the service away.
OUTAGE_SECONDS_MAX = 120


class ServiceApi:
    def __init__(self, site: Site) -> None:
        self._headers = {"Authorization": f"Bearer {site.token_file.read_text().strip()}"}

    def try_get(self, path: str) -> tuple[int, bytes] | None:
        connection = http.client.HTTPConnection("127.0.0.1", SERVICE_PORT, timeout=CLIENT_SECONDS_MAX)
        return exchange(connection, "GET", f"/v1/{path}", self._headers)

    def get(self, path: str) -> tuple[int, bytes]:
        until = time.monotonic() + OUTAGE_SECONDS_MAX
        while not (answer := self.try_get(path)):
            if time.monotonic() > until:
                raise TimeoutError(f"the service didn't answer for {OUTAGE_SECONDS_MAX} s")
            time.sleep(0.05)
        return answer

    def list_runs(self) -> list[Json]:
        runs: list[Json] = []
        query: str | None = ""
        while query is not None:
            page = parse(self.get(f"runs{query}")[1]) or {}
            runs += [{field: run[field] for field in ("id", "name", "status", "submitted_at")} for run in page["runs"]]
            query = None if page["next"] is None else f"?before={page['next']}"
        return runs


def exchange(
    connection: http.client.HTTPConnection, method: str, path: str, headers: dict[str, str], body: bytes | None = None
) -> tuple[int, bytes] | None:
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()
