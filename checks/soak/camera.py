"""Gives numbered segments as fast as the run takes them, and removes each once the run has dealt with it."""

import os
import sys
import time
from pathlib import Path

AHEAD_MAX = 400


def segment(number: int, size: int) -> bytes:
    return b"%015d\n" % number * (size // 16)


def newest(playlist: Path) -> int:
    try:
        return int(playlist.read_text().split()[-1])
    except FileNotFoundError:
        return -1


def main() -> None:
    playlist, count, size = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    oldest = int(os.environ["OFFSHOOT_SAVED_FILES"])
    for number in range(oldest, count):
        while number - oldest >= AHEAD_MAX:
            shown = newest(playlist)
            if shown < oldest:
                time.sleep(0.02)
            while oldest <= shown:
                Path(f"{oldest}.ts").unlink()
                oldest += 1
        Path("new").write_bytes(segment(number, size))
        Path("new").rename(f"{number}.ts")


if __name__ == "__main__":
    main()
