"""What a client sent, and what it got back."""

import hashlib
import random
from dataclasses import dataclass, field
from typing import Any


@dataclass(frozen=True)
class Ending:
    status: str
    message: str
    time: float

    @staticmethod
    def of(run: dict[str, Any]) -> "Ending":
        return Ending(run["status"], run["message"] or "", run["finished_at"])


@dataclass
class View:
    """All that the API gives for a run that has ended."""

    ending: Ending
    deaths: int
    stdout: bytes
    stderr: bytes
    logs: bytes
    events: bytes
    outputs: dict[str, bytes]


@dataclass
class Job:
    name: str
    secret: str
    lines: int
    upload_bytes: int
    # That of its `once` command.
    code: int
    cancels_after: float | None
    # Once its cancel has ended it.
    resumes: bool

    sent_at: float = 0
    accepted_at: float = 0
    # One for each submission with its key that was answered.
    ids: list[str] = field(default_factory=list)
    # The run as the answer to its cancel gave it.
    cancelled: dict[str, Any] | None = None
    resumed_from: Ending | None = None
    # Of `submit --wait --download`.
    exit_code: int | None = None
    printed: bytes = b""
    said: bytes = b""
    downloaded: dict[str, bytes] = field(default_factory=dict)
    # One as it ends, and one from each replica after the last fault.
    views: list[View] = field(default_factory=list)
    left_at: float = 0
    # Why the client could not go on.
    trouble: str = ""
    notices: list[Ending] = field(default_factory=list)
    listed: list[str] = field(default_factory=list)
    # A line from each start of its `once` command.
    effects: list[bytes] = field(default_factory=list)
    # The status that each start of its `finally` was given.
    cleanings: list[str] = field(default_factory=list)
    leaks: list[str] = field(default_factory=list)
    # The database went back to a backup that was made before the client left.
    met_restore: bool = False
    met_faults: bool = True

    def upload(self) -> bytes:
        return random.Random(self.name).randbytes(self.upload_bytes)

    def right_stdout(self) -> bytes:
        lines = "".join(f"{self.name} {number + 1}\n" for number in range(self.lines))
        return lines.encode() + self.upload() + f"{hashlib.sha256(self.secret.encode()).hexdigest()}  -\n".encode()

    def right_outputs(self) -> dict[str, bytes]:
        copies = dict.fromkeys(["out/early", "out/tree/input"], self.upload())
        built = dict.fromkeys(["out/whole", "out/growing"], self.right_stdout())
        return copies | built | {"out/receipt": b"".join(self.effects[:1])}
