"""The programs in examples/, on real tools. They need ffmpeg, git, cargo, cargo-nextest and jq."""

import json
import os
import random
import re
import subprocess
import tarfile
from collections import Counter
from functools import partial
from pathlib import Path

from harness import checks
from harness.failure import require
from harness.parallel import parallel
from harness.rows import Figure, Row, Samples, rate
from harness.run import Run, start, timed
from harness.settings import GB, MB, REPOSITORY
from harness.trial import Trial, temporary_folder

EXAMPLES = REPOSITORY / "examples"
FRAMES_PER_SECOND = 30
SEGMENT_SECONDS = 10
RENDITIONS = 1080, 720, 360
LOG_FILES = 40
ROUTES = 2000
SHARDS = 8
FAILED_TEST = r"(?m)^ *(?:FAIL|TIMEOUT|SIG[A-Z]+) \[.* (\S+)$"
PLAIN = "seconds with plain tools"
# The same commands, as many at once, with nothing to recover from.
PLAIN_HLS = """
    cd "$1"
    ffmpeg -v error -i "$2" -map 0:v:0 -map 0:a:0 -c:v copy -c:a aac -b:a 128k -f hls -hls_time 10 \\
        -hls_playlist_type vod -hls_segment_filename %05d.ts index.m3u8
    for piece in *.ts; do printf '%s\\n' "$piece 1080 6000k" "$piece 720 3000k" "$piece 360 800k"; done |
        xargs -P 24 -L 1 sh -c 'ffmpeg -v error -copyts -i $0 -vf scale=-2:$1 -pix_fmt yuv420p -c:v libx264 \\
            -preset veryfast -maxrate $2 -bufsize $2 -c:a copy -muxdelay 0 -f mpegts $1-$0'
"""
# Less work than the example: only the requests for each route and the failures, and not added up over the files.
PLAIN_LOGS = """
    cd "$1"
    find "$2" -type f | xargs -P 8 -n 1 sh -c 'jq -rc "if .status >= 500 then ., .route else .route end" "$0" |
        awk "/^{/ { print; next } { n[\\$0]++ } END { for (route in n) print route, n[route] }" > "$(basename "$0")"'
"""


def tool(*command: str | Path, cwd: Path | None = None) -> str:
    """Runs a program that must neither fail nor complain."""
    done = subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=False)
    require(done.returncode == 0 and not done.stderr, f"{command[0]}: {done.stderr[-400:]}")
    return done.stdout


def plain_seconds(trial: Trial, script: str, source: Path) -> float:
    with temporary_folder(trial.disk) as folder:
        return timed(trial, "sh", "-ec", script, "sh", folder, source)[0]


def make_video(path: Path, seconds: int) -> Path:
    picture = f"testsrc2=size=1920x1080:rate={FRAMES_PER_SECOND}:duration={seconds}"
    sound = f"sine=frequency={random.randrange(200, 2000)}:duration={seconds}"
    encoding = ["-c:v", "libx264", "-preset", "ultrafast", "-g", str(2 * FRAMES_PER_SECOND), "-c:a", "aac"]
    tool("ffmpeg", "-v", "error", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", sound, *encoding, path)
    return path


def check_segment(height: int, path: Path) -> None:
    shown = ["-show_entries", "stream=height,nb_read_frames", "-of", "csv=p=0"]
    found = tool("ffprobe", "-v", "error", "-select_streams", "v", "-count_frames", *shown, path).split()[0]
    require(found == f"{height},{SEGMENT_SECONDS * FRAMES_PER_SECOND}", f"{path.name} has height and frames {found}")


def check_renditions(segments: int, run: Run) -> None:
    for height in RENDITIONS:
        folder = run.out / f"{height}p"
        names = re.findall(r"^\d+\.ts$", (folder / "index.m3u8").read_text(), re.MULTILINE)
        require(len(names) == segments, f"{len(names)} segments at {height}p")
        parallel(partial(check_segment, height), [folder / name for name in names])


def hls(trial: Trial) -> Samples:
    segments = trial.scaled(60, 2)
    seconds = segments * SEGMENT_SECONDS
    source = trial.once(make_video, trial.disk / "film.mp4", seconds)
    with start(trial, EXAMPLES / "hls.flow", on_disk=True, source=source, seconds=SEGMENT_SECONDS) as run:
        run.finish()
        check_renditions(segments, run)
    ours = {"seconds": run.seconds, "times real time": seconds / run.seconds, "CPU seconds": run.cpu_seconds}
    return ours | {PLAIN: plain_seconds(trial, PLAIN_HLS, source)}


def make_small_project(folder: Path) -> Path:
    (folder / "src").mkdir(parents=True)
    (folder / "Cargo.toml").write_text('[package]\nname = "small"\nversion = "1.0.0"\nedition = "2024"\n')
    tests = "".join(f"#[test]\nfn test_{n}() {{ assert_eq!({n} + 1, {n + 1}) }}\n" for n in range(2 * SHARDS))
    (folder / "src/main.rs").write_text('fn main() { println!("small 1.0.0") }\n' + tests)
    tool("cargo", "generate-lockfile", "--quiet", cwd=folder)
    for command in "init -q -b main", "add .", "-c user.name=bench -c user.email=bench@localhost commit -q -m Start":
        tool("git", *command.split(), cwd=folder)
    return folder


def check_build(program: str, run: Run) -> float:
    """Gives the seconds of the slowest shard."""
    logs = [(run.out / f"logs/shard-{n + 1}.log").read_text() for n in range(SHARDS)]
    summaries = [re.search(r"Summary \[ *([\d.]+)s\] (\d+) tests? run: \2 passed", log) for log in logs]
    require(all(summaries), "a shard's log doesn't say that its tests passed")
    package = run.out / f"{program}.tar.gz"
    checks.check_bytes(run.out / "SHA256SUMS", f"{checks.file_sha256(package)}  {package.name}\n".encode())
    with tarfile.open(package) as archive:
        archive.extractall(run.folder, filter="data")
    said = tool(run.folder / program / "bin" / program, "--version")
    require(said.startswith(program), f"the packaged program says {said!r}")
    return max(float(summary[1]) for summary in summaries if summary)


def build(trial: Trial) -> Samples:
    program = trial.scaled("offshoot", "small")
    repository = trial.once(make_small_project, trial.disk / "small") if trial.settings.quick else REPOSITORY
    given = {"repository": repository, "program": program, "home": Path.home(), "shards": SHARDS}
    with start(trial, EXAMPLES / "build.flow", "--quiet", on_disk=True, parameters=given) as run:
        run.ended.wait()
        red = {name for log in run.out.glob("logs/*.log") for name in re.findall(FAILED_TEST, log.read_text())}
        require(not red, f"tests failed: {', '.join(sorted(red))}")
        run.finish()
        slowest = check_build(program, run)
    return {"seconds": run.seconds, "seconds of the slowest shard": slowest, "CPU seconds": run.cpu_seconds}


Totals = Counter[tuple[str, str]]


def write_log(folder: Path, size: int, number: int) -> Totals:
    """Gives the file's sums, by route and field. A few routes get most of the requests."""
    chance, totals = random.Random(), Totals()
    with (folder / f"{number:02}.jsonl").open("w") as file:
        while size > 0:
            route, sent = f"/api/{int(chance.paretovariate(0.7)) % ROUTES}", chance.getrandbits(17)
            status = 503 if chance.random() < 0.01 else 200
            size -= file.write(
                f'{{"time":"2027-01-01T00:00:{sent % 60:02}Z","id":"{chance.getrandbits(64):016x}","route":"{route}",'
                f'"status":{status},"bytes":{sent},"ms":{chance.getrandbits(11)},"agent":"Mozilla/5.0 (X11; Linux)"}}\n'
            )
            totals[route, "requests"] += 1
            totals[route, "bytes"] += sent
            totals[route, "errors"] += status >= 500
        file.flush()
        os.fsync(file.fileno())
    return totals


def make_logs(folder: Path, size: int) -> Totals:
    folder.mkdir()
    return sum(parallel(partial(write_log, folder, size // LOG_FILES), range(LOG_FILES)), Totals())


def check_report(expected: Totals, run: Run) -> None:
    routes = [json.loads(line) for line in (run.out / "routes.jsonl").read_text().splitlines()]
    fields = "requests", "bytes", "errors"
    found = Totals({(route["key"], field): route["value"][field] for route in routes for field in fields})
    require(found == expected, "wrong totals")
    failures = tool("gzip", "-dc", run.out / "failures.jsonl.gz").count('"status":503')
    require(failures == sum(route["value"]["errors"] for route in routes), "wrong failures")


def logs(trial: Trial) -> Samples:
    folder, size = trial.disk / "logs", trial.scaled(5 * GB, 200 * MB)
    expected = trial.once(make_logs, folder, size)
    with start(trial, EXAMPLES / "logs.flow", on_disk=True, logs=folder) as run:
        run.finish()
        check_report(expected, run)
    ours = {"seconds": run.seconds, "GB/s": size / GB / run.seconds, "CPU seconds": run.cpu_seconds}
    return ours | {PLAIN: plain_seconds(trial, PLAIN_LOGS, folder)}


ROWS = [
    Row("example-hls", "Ten minutes of 1080p in 60 segments and three renditions, on 8 engines", hls,
        [Figure("seconds"), rate("times real time"), Figure("CPU seconds"), Figure(PLAIN)]),
    Row("example-build", "This repository's last commit: built from nothing, tested in 8 shards and packaged", build,
        [Figure("seconds"), Figure("seconds of the slowest shard"), Figure("CPU seconds")]),
    Row("example-logs", "5 GB of JSON request logs in 40 files, summed by route on 8 engines", logs,
        [Figure("seconds"), rate("GB/s"), Figure("CPU seconds"), Figure(PLAIN)]),
]  # fmt: skip
