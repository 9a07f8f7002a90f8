"""The one command of every random program: `job.py TRACE NAME MODE LINES SECONDS INPUT OUTPUT`.

It prints a mark that differs in each attempt, its input, and then lines of its own. It notes what it does in TRACE,
which is outside the run.
"""

import os
import sys
import time
import zlib

STEADY = "00000000"
STEADY_MODES = ("repeatable", "live")
# The first attempt that gets to its end fails. The one has `retries`, and the other needs a `resume`.
SECOND_TRY_MODES = ("flaky", "mended")
FIRST_STATUS = 77


def mark(name: str, nonce: str) -> bytes:
    return f"<{name}:{nonce}>\n".encode()


def body(nonce: str, lines: int) -> bytes:
    """Even its length depends on the attempt."""
    return "".join(f"{n} {nonce * 12}\n" for n in range(lines + int(nonce, 16) % 3)).encode()


def status(mode: str, nonce: str) -> int:
    return {"fail": 1, "luck": int(nonce, 16) % 2}.get(mode, 0)


def main() -> int:
    trace, name, mode, lines, seconds, source, target = sys.argv[1:]
    attempt = os.urandom(4).hex()
    nonce = STEADY if mode in STEADY_MODES else attempt
    notes = os.open(trace, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    saved = int(os.environ.get("OFFSHOOT_SAVED_STDOUT", 0))
    writer = 1 if target == "stdout" else os.open("made", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644)

    def note(what: str, value: int = 0) -> None:
        os.write(notes, f"{time.time():.3f} {name} {attempt} {what} {value}\n".encode())

    def give(data: bytes) -> None:
        nonlocal saved
        data, saved = data[saved:], max(0, saved - len(data))
        while data:
            data = data[os.write(writer, data) :]

    note("start")
    give(mark(name, nonce))
    checksum = 0
    reader = 0 if source == "stdin" else os.open("given", os.O_RDONLY)
    while data := os.read(reader, 1 << 16):
        checksum = zlib.crc32(data, checksum)
        give(data)
    note("input", checksum)
    own, steps = body(nonce, int(lines)), int(float(seconds) * 5) + 1
    for step in range(steps):
        give(own[len(own) * step // steps : len(own) * (step + 1) // steps])
        time.sleep(float(seconds) / steps)
        note("tick")
    code = status(mode, nonce)
    if mode in SECOND_TRY_MODES and not os.path.exists(f"{trace}-{name}"):
        os.mkdir(f"{trace}-{name}")
        code = FIRST_STATUS
    note("end", code)
    return code


if __name__ == "__main__":
    sys.exit(main())
