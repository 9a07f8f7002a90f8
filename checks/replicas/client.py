"""Submits one job through the URL, and records what comes back."""

import http.client
import io
import json
import re
import shutil
import subprocess
import tarfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from fleet import TOKEN, Fleet, eventually
from record import Ending, Job, View

# Far longer than any fault, so that only a run that is stuck meets it.
PATIENCE_SECONDS = 240


class Trouble(Exception):
    pass


def forgotten_run(refusal: object) -> str | None:
    """The id in the refusal of a key whose run a restore has lost."""
    found = re.search(r"run (\w+), which a restore of the database has forgotten", str(refusal))
    return found[1] if found else None


def request(url: str, method: str = "GET", body: object = None, key: str = "") -> bytes:
    """Waits out whatever isn't a refusal."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json", "Idempotency-Key": key}
    while True:
        try:
            asked = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
            with urllib.request.urlopen(asked, timeout=60) as answer:
                return bytes(answer.read())
        except (OSError, http.client.HTTPException) as error:
            is_late = time.monotonic() > deadline
            if isinstance(error, urllib.error.HTTPError) and (error.code < 500 or is_late):
                raise Trouble(f"{method} {url} gave {error.code}: {error.read()!r}") from error
            if is_late:
                raise Trouble(f"{method} {url}: {error!r}") from error
            time.sleep(0.3)


def await_ending(service: str, run_id: str) -> dict[str, Any]:
    url = f"{service}/v1/runs/{run_id}"
    deadline = time.monotonic() + PATIENCE_SECONDS
    while (run := json.loads(request(url)))["status"] in ("queued", "running"):
        if time.monotonic() > deadline:
            raise Trouble(f"it is still {run['status']}")
        time.sleep(0.3)
    return dict(run)


def view(service: str, run_id: str) -> View:
    url, run = f"{service}/v1/runs/{run_id}", await_ending(service, run_id)
    with tarfile.open(fileobj=io.BytesIO(request(f"{url}/outputs"))) as archive:
        outputs = {entry.name: file.read() for entry in archive if (file := archive.extractfile(entry))}
    stdout, stderr, logs, events = (request(f"{url}/{name}") for name in ("stdout", "stderr", "logs", "events"))
    return View(Ending.of(run), run["deaths"], stdout, stderr, logs, events, outputs)


def see_through(fleet: Fleet, job: Job) -> None:
    folder = fleet.folder / "clients" / job.name
    (folder / "src").mkdir(parents=True)
    (folder / "src/input").write_bytes(job.upload())
    shutil.copy(Path(__file__).with_name("job.flow"), folder)
    job.sent_at = time.time()
    try:
        _follow(fleet, job, folder)
    except (Trouble, subprocess.TimeoutExpired) as trouble:
        job.trouble = str(trouble)
        # That is a broken promise too, unless a restore came after the job was sent.
        if run_id := forgotten_run(trouble):
            job.ids.append(run_id)
            job.accepted_at = job.accepted_at or time.time()
    job.left_at = time.time()
    shutil.rmtree(folder)


def _follow(fleet: Fleet, job: Job, folder: Path) -> None:
    words = [str(fleet.binary), "submit", "job.flow", f"ledger={fleet.folder}/ledger", f"name={job.name}"]
    words += ["key=env:KEY", f"lines={job.lines}", f"code={job.code}"]
    words += ["--upload=src", "--lease=4s", f"--key={job.name}", f"--name={job.name}"]
    environment = {"OFFSHOOT_SERVICE": fleet.url, "OFFSHOOT_SERVICE_TOKEN": TOKEN, "KEY": job.secret}

    def submit(*more: str) -> subprocess.CompletedProcess[bytes]:
        """`submit` soon gives up on a service that has never answered it, so it is repeated, as its key allows."""
        while True:
            if fleet.forgets_keys:
                eventually(fleet.remove_key_notes)
            done = subprocess.run(
                [*words, *more], cwd=folder, env=environment, capture_output=True, timeout=PATIENCE_SECONDS
            )
            if done.returncode == 0 or (more and job.ids[0].encode() in done.stderr):
                return done
            if done.returncode != 1 or time.time() > job.sent_at + PATIENCE_SECONDS:
                raise Trouble(f"submit gave {done.returncode}: {done.stderr[-500:]!r}")
            time.sleep(0.3)

    job.ids.append(submit().stdout.decode().strip())
    job.accepted_at = time.time()
    if job.cancels_after is not None:
        time.sleep(job.cancels_after)
        job.cancelled = json.loads(request(f"{fleet.url}/v1/runs/{job.ids[0]}/cancel", "POST"))
        if job.resumes and (ending := view(fleet.url, job.ids[0]).ending).status == "cancelled":
            job.resumed_from, job.cancelled = ending, None
            request(f"{fleet.url}/v1/runs/{job.ids[0]}/resume", "POST")
    waited = submit("--wait", "--download=got")
    job.exit_code, job.printed, job.said = waited.returncode, waited.stdout, waited.stderr
    got = folder / "got"
    job.downloaded = {str(path.relative_to(got)): path.read_bytes() for path in got.rglob("*") if path.is_file()}
    job.views.append(view(fleet.url, job.ids[0]))
    job.ids.append(submit().stdout.decode().strip())
