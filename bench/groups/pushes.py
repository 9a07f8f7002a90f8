"""How soon a push shows as pending at a real Gitea. A relay notes when the hook and the statuses pass."""

import base64
import http.client
import json
import os
import queue
import random
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from harness.failure import require
from harness.rows import Figure, Row, Samples
from harness.trial import Trial, temporary_folder

NOBODY, LOGIN, FILE_BYTES = 65534, "acme:a-password-for-benchmarks", 10_000
SETTINGS = """[server]\nHTTP_ADDR=127.0.0.1\nHTTP_PORT={port}\nDISABLE_SSH=true\nOFFLINE_MODE=true
[database]\nDB_TYPE=sqlite3\n[security]\nINSTALL_LOCK=true\n[webhook]\nALLOWED_HOST_LIST=loopback
[cron.update_checker]\nENABLED=false\n[picture]\nDISABLE_GRAVATAR=true\n{more}"""
PIPELINE = """[[pipeline]]\nname = "web"\nrepository = "http://127.0.0.1:{gitea}/acme/web.git"\nprogram = "ci.flow"
forge = "gitea"\napi_url = "http://127.0.0.1:{relay}/api/v1/repos/acme/web"\ntoken_file = "token"
hook_secret_file = "hook"\npoll = "1h"\n"""
HOOK_SECRET = "the-secret-of-the-hook"


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def send(port: int, path: str, body: bytes, headers: dict[str, str]) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST", path, body, headers)
    with connection.getresponse() as response:
        return response.status, response.read()


@contextmanager
def server(port: int, command: list[str], **options: Any) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options) as process:
        try:
            while True:
                require(process.poll() is None, f"{command} has ended")
                with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
                    break
                time.sleep(0.1)
            yield
        finally:
            process.terminate()


@contextmanager
def relay(gitea: int, service: int, passed: "queue.Queue[tuple[str, float, float]]") -> Iterator[int]:
    """It notes the hooks, and the states of the run's own status, each with when it came and was answered."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            came, body = time.monotonic(), self.rfile.read(int(self.headers["content-length"]))
            is_hook, status = "/hooks/" in self.path, json.loads(body)
            if is_hook:
                passed.put(("hook", came, came))
            code, answer = send(service if is_hook else gitea, self.path, body, dict(self.headers))
            if code == 201 and status.get("context") == "web (main)":
                passed.put((status["state"], came, time.monotonic()))
            self.wfile.write(f"HTTP/1.0 {code} Relayed\r\ncontent-length: {len(answer)}\r\n\r\n".encode() + answer)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as listener:
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        try:
            yield listener.server_port
        finally:
            listener.shutdown()


@contextmanager
def gitea(home: Path, more_settings: str) -> Iterator[int]:
    port, (user, password) = free_port(), LOGIN.split(":")
    (home / "app.ini").write_text(SETTINGS.format(port=port, more=more_settings))
    for path in (home, home / "app.ini"):
        os.chown(path, NOBODY, NOBODY)
    command = ["gitea", "--work-path", str(home), "--config", str(home / "app.ini")]
    options: dict[str, Any] = {"user": NOBODY, "group": NOBODY, "cwd": home, "env": os.environ | {"HOME": str(home)}}
    login = f"--username {user} --password {password} --email a@example.test --must-change-password=false"
    for words in ("migrate", f"admin user create {login}"):
        subprocess.run(command + words.split(), check=True, capture_output=True, **options)
    with server(port, [*command, "web"], **options):
        yield port


def measure(files: int, more_settings: str, trial: Trial) -> Samples:
    passed, service, samples = queue.Queue[tuple[str, float, float]](), free_port(), list[list[float]]()
    with ExitStack() as stack:
        # Gitea has another user, who may not enter the trial's folder.
        home, folder = (stack.enter_context(temporary_folder(it)) for it in (trial.disk.parent, trial.disk))
        port = stack.enter_context(gitea(home, more_settings))
        relay_port = stack.enter_context(relay(port, service, passed))

        def post(path: str, **body: object) -> Any:
            login = base64.b64encode(LOGIN.encode()).decode()
            headers = {"authorization": f"Basic {login}", "content-type": "application/json"}
            return json.loads(send(port, f"/api/v1/{path}", json.dumps(body).encode(), headers)[1])

        post("user/repos", name="web", private=True, default_branch="main")
        hook = {"url": f"http://127.0.0.1:{relay_port}/v1/hooks/web", "content_type": "json", "secret": HOOK_SECRET}
        post("repos/acme/web/hooks", type="gitea", active=True, events=["push"], config=hook)
        token = post("users/acme/tokens", name="offshoot", scopes=["write:repository"])["sha1"]
        (folder / "token").write_text(token)
        (folder / "hook").write_text(HOOK_SECRET)
        (folder / "pipelines.toml").write_text(PIPELINE.format(gitea=port, relay=relay_port))
        serve = [str(trial.binary), "serve", f"--listen=127.0.0.1:{service}", "--pipelines=pipelines.toml"]
        stack.enter_context(server(service, serve, cwd=folder))

        identity = ["-c", "user.name=bench", "-c", "user.email=bench@localhost", "-c", "gc.auto=0"]
        git = partial(subprocess.run, cwd=folder / "repo", check=True, capture_output=True)
        for number in range(files):
            (path := folder / f"repo/{number // 50}/{number}").parent.mkdir(parents=True, exist_ok=True)
            path.write_text(random.randbytes(FILE_BYTES // 2).hex())
        git(["git", "init", "-b", "main"])
        for number in range(1 + trial.scaled(10, 2)):
            (folder / "repo/ci.flow").write_text(f'treatment main() {{ let test = sh("echo {number}") }}')
            git(["git", "add", "-A"])
            git(["git", *identity, "commit", "-m", "Change"])
            # Gitea's queues are polled, so pushes mustn't keep step with them.
            time.sleep(random.uniform(2, 5))
            git(["git", "push", f"http://acme:{token}@127.0.0.1:{port}/acme/web.git", "main"])
            pushed, times = time.monotonic(), dict[str, tuple[float, float]]()
            while "success" not in times:
                what, came, answered = passed.get(timeout=trial.settings.timeout)
                times.setdefault(what, (came, answered))
            (hooked, _), (sent, shown) = times["hook"], times.get("pending", times["success"])
            samples.append([shown - pushed, hooked - pushed, sent - hooked, shown - sent])
    return {figure.name: [it[at] for it in samples[1:]] for at, figure in enumerate(FIGURES)}


FIGURES = [
    Figure("s from the push to pending", target=1),
    *map(Figure, ["s until Gitea sends the hook", "s from there until the status is sent", "s for Gitea to take it"]),
]
IN_MEMORY = "[queue]\nTYPE=channel\n"
ROWS = [
    Row("push-small", "50 files, with Gitea's defaults (needs root and gitea)", partial(measure, 50, ""), FIGURES),
    Row("push-quick", "The same with Gitea's queues in memory", partial(measure, 50, IN_MEMORY), FIGURES),
    Row("push-large", "Likewise, with 10,000 files of 10 kB", partial(measure, 10_000, IN_MEMORY), FIGURES),
]
