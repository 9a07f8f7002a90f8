"""The programs in examples/ on capped links. Their work shares this machine's cores, and isn't in their floors."""

from functools import partial
from pathlib import Path

from groups import examples
from groups.link_jobs import compressed_size, size_of
from harness.capped_job import Job, rough_row, row, seconds_row
from harness.settings import MB
from harness.trial import Trial

ENGINES = 8


def hls(trial: Trial) -> Job:
    """The film must have reached the cutter whole before any segment can leave it."""
    segments = trial.scaled(6, 2)
    film = examples.make_video(trial.fast / "film.mp4", segments * examples.SEGMENT_SECONDS)
    given, size = {"source": film, "seconds": examples.SEGMENT_SECONDS}, size_of(film)
    check = partial(examples.check_renditions, segments)
    return Job(examples.EXAMPLES / "hls.flow", given, check, 50, ENGINES, size, least=size, path_bytes=2 * size)


def build(trial: Trial) -> Job:
    """Its sizes are known only afterwards, so it is given no floor."""
    repository = examples.make_small_project(trial.fast / "small")
    given = {"repository": repository, "program": "small", "home": Path.home(), "shards": examples.SHARDS}
    return Job(examples.EXAMPLES / "build.flow", given, partial(examples.check_build, "small"), 20, ENGINES + 2, 0, 0)


def logs(trial: Trial) -> Job:
    folder = trial.fast / "logs"
    check = partial(examples.check_report, examples.make_logs(folder, trial.scaled(1000 * MB, 100 * MB)))
    size = compressed_size(trial, folder)
    return Job(examples.EXAMPLES / "logs.flow", {"logs": folder}, check, 100, ENGINES, size, least=size)


ROWS = [
    row("links-hls", "hls.flow on a minute of 1080p, at 50 Mbit/s", hls, None),
    seconds_row("links-build", "build.flow on a small project, at 20 Mbit/s", build),
    row("links-logs", "logs.flow on 1 GB, at 100 Mbit/s", logs, None),
]
ROUGH_ROWS = [rough_row("links-hls", hls), rough_row("links-build", build), rough_row("links-logs", logs)]
