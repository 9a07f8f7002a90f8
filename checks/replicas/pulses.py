"""Runs of pulse.flow, which leave a trace of when their commands ran."""

import json
from dataclasses import dataclass
from pathlib import Path

import client
from fleet import Fleet


@dataclass(frozen=True)
class Beat:
    version: int
    attempt: str
    time: float


@dataclass
class Trace:
    fleet: Fleet
    name: str

    @property
    def _file(self) -> Path:
        return self.fleet.folder / "ledger" / self.name

    def submit(self, version: int, beats: int, lease: int, on_root: bool, **more: object) -> str:
        parameters = {"file": self._file, "version": version, "beats": beats, "on_root": json.dumps(on_root)}
        submission = {
            "program": "pulse.flow",
            "files": {"pulse.flow": Path(__file__).with_name("pulse.flow").read_text()},
            "parameters": {name: str(value) for name, value in parameters.items()},
            "options": {"lease": f"{lease}s"},
        }
        answer = client.request(f"{self.fleet.url}/v1/runs", "POST", submission | more, f"{self.name} {version}")
        return str(json.loads(answer)["id"])

    def beats(self) -> list[Beat]:
        lines = self._file.read_text().split("\n")[:-1] if self._file.exists() else []
        return [Beat(int(version), attempt, float(time)) for version, attempt, time in map(str.split, lines)]

    def attempts(self) -> list[str]:
        return list(dict.fromkeys(beat.attempt for beat in self.beats()))
