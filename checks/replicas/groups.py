"""A client that deploys ever later versions in one group, and supersedes, cancels and resumes some of them."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator

import client
from fleet import Fleet
from pulses import Trace

Spans = list[tuple[float, float]]
_LEASE_SECONDS = 4
_OPEN_MAX = 3


class Deployer:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self._fleet, self._trace, self._draw = fleet, Trace(fleet, "deployments"), random.Random(f"{seed} group")
        self._ids: list[str] = []
        # When each version was sent, and when it was accepted.
        self._submissions: Spans = []
        # The versions whose keys were refused as those of forgotten runs.
        self._refused: list[int] = []

    def keep_deploying(self, is_over: threading.Event) -> None:
        while not is_over.is_set():
            self._deploy(priority=self._draw.randint(-1, 1), supersede=self._draw.random() < 0.2)
            time.sleep(self._draw.uniform(0, 1))
            # A resume may be refused, and a restore may have lost the run.
            for order in ("cancel", "resume"):
                with contextlib.suppress(client.Trouble):
                    if self._draw.random() < (0.2 if order == "cancel" else 0.8):
                        run_id = self._draw.choice(self._ids[-_OPEN_MAX - 2 :])
                        client.request(f"{self._fleet.url}/v1/runs/{run_id}/{order}", "POST")
            with contextlib.suppress(client.Trouble):
                for run_id in self._ids[-_OPEN_MAX - 1 : -_OPEN_MAX]:
                    client.await_ending(self._fleet.url, run_id)

    def _deploy(self, **more: object) -> None:
        sent_at = time.time()
        try:
            self._ids.append(self._trace.submit(len(self._ids), 20, _LEASE_SECONDS, False, group="main", **more))
        except client.Trouble as refusal:
            if not (run_id := client.forgotten_run(refusal)):
                raise
            self._refused.append(len(self._ids))
            self._ids.append(run_id)
        self._submissions.append((sent_at, time.time()))

    def an_older_version_never_follows_a_newer(self, lost: Spans, pauses: Spans) -> Iterator[str]:
        """Nothing can hold back a command that wakes with its machine, or a run that a restore has lost."""
        self._deploy()
        ending, beats = client.await_ending(self._fleet.url, self._ids[-1]), self._trace.beats()
        if ending["status"] != "succeeded" or beats[-1].version != len(self._ids) - 1:
            yield f"the last version is not live: {ending}"
        for version in self._refused:
            sent_at, refused_at = self._submissions[version]
            if not any(sent_at < end and start < refused_at for start, end in lost):
                yield f"run {self._ids[version]} was called forgotten, with no restore"
        newest, offenders = 0, {}
        for beat in beats:
            newest, (sent_at, accepted_at) = max(newest, beat.version), self._submissions[beat.version]
            is_lost = any(sent_at < end and start < accepted_at for start, end in lost)
            has_woken = any(start - 1 < beat.time < end + _LEASE_SECONDS for start, end in pauses)
            if beat.version < newest and not is_lost and not has_woken:
                offenders[beat.version] = newest
        print(f"{len(self._ids)} versions in a group, of which {len({beat.version for beat in beats})} went live")
        yield from (f"run {self._ids[older]} ran after {self._ids[newer]}" for older, newer in offenders.items())
