"""What a row is given: a binary, folders, and inputs that last as long as the row."""

import shutil
import tempfile
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar, cast

from harness import inputs
from harness.settings import Settings

T = TypeVar("T")


@contextmanager
def temporary_folder(parent: Path) -> Iterator[Path]:
    folder = Path(tempfile.mkdtemp(prefix="offshoot-bench-", dir=parent))
    try:
        yield folder
    finally:
        shutil.rmtree(folder)


@dataclass(frozen=True, eq=False)
class Trial:
    settings: Settings
    binary: Path
    fast: Path
    disk: Path
    made: dict[Hashable, Any] = field(default_factory=dict)

    def scaled(self, full: T, quick: T) -> T:
        return quick if self.settings.quick else full

    def once(self, make: Callable[..., T], *arguments: Hashable) -> T:
        """Calls `make` once for the whole row, so that its repeats and both binaries share the result."""
        key = (make, arguments)
        if key not in self.made:
            self.made[key] = make(*arguments)
        return cast(T, self.made[key])

    def random_file(self, size: int, on_disk: bool = False) -> Path:
        return self.once(inputs.random_file, (self.disk if on_disk else self.fast) / f"random-{size}", size)

    def log_file(self, lines: int, on_disk: bool = False) -> Path:
        return self.once(inputs.log_file, (self.disk if on_disk else self.fast) / f"log-{lines}", lines)

    def tree_folder(self, size: int) -> Path:
        return self.once(inputs.tree_folder, self.fast / "tree", size)

    def pinned(self, *command: str | Path) -> list[str]:
        pin = ["taskset", "-c", self.settings.cpus] if self.settings.cpus else []
        return [*pin, *map(str, command)]
