"""Rewrites `engine-functions.txt` with the functions that engines call in a short run.

Run it with the path of a release binary, when `python3 bench idle` shows that the list has aged. It puts a breakpoint
on every function of each engine, so it needs Linux on x86-64.
"""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

PROGRAM = 'treatment main() { stdin() | xor(1) on engine() | xor(2) on engine() | write("out") }'
# The pauses let timers fire, and let workers retire.
RUN = '(sleep 4; echo a; sleep 2) | "$0" run main.flow --quiet'

TRACE_ME, PEEK_USER, POKE_USER, CONTINUE, SET_OPTIONS = 0, 3, 6, 7, 0x4200
FOLLOW_FORKS_CLONES_AND_EXECS, EXEC_EVENT, WAIT_FOR_THREADS = 0x1E, 4, 0x40000000
INSTRUCTION_POINTER = 128
BREAKPOINT = b"\xcc"

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes, ptrace.restype = [ctypes.c_long] * 4, ctypes.c_long


class Tracer:
    def __init__(self, binary: Path) -> None:
        symbols = subprocess.run(["nm", "--print-size", binary], capture_output=True, text=True, check=True).stdout
        self.names = {int(at, 16): name for at, name in re.findall(r"^(\w+) \w+ [tT] (\S+)$", symbols, re.MULTILINE)}
        self.first_bytes: dict[int, bytes] = {}
        self.called: set[str] = set()

    def arm(self, pid: int) -> None:
        base = load_address(pid)
        with open(f"/proc/{pid}/mem", "r+b") as memory:
            for at in self.names:
                self.first_bytes[at] = os.pread(memory.fileno(), 1, base + at)
                os.pwrite(memory.fileno(), BREAKPOINT, base + at)

    def note_call(self, pid: int) -> None:
        base, address = (
            load_address(pid),
            ptrace(PEEK_USER, pid, INSTRUCTION_POINTER, 0) - 1,
        )
        self.called.add(self.names[address - base])
        with open(f"/proc/{pid}/mem", "r+b") as memory:
            os.pwrite(memory.fileno(), self.first_bytes[address - base], address)
        ptrace(POKE_USER, pid, INSTRUCTION_POINTER, address)

    def follow(self, shell: int) -> None:
        os.waitpid(shell, 0)
        ptrace(SET_OPTIONS, shell, 0, FOLLOW_FORKS_CLONES_AND_EXECS)
        ptrace(CONTINUE, shell, 0, 0)
        while True:
            pid, status = os.waitpid(-1, WAIT_FOR_THREADS)
            if not os.WIFSTOPPED(status):
                if pid == shell:
                    return
                continue
            event, received = status >> 16, os.WSTOPSIG(status)
            # A thread may be killed while it is stopped.
            with contextlib.suppress(OSError, KeyError, ValueError):
                if event == EXEC_EVENT and Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0engine\0"):
                    self.arm(pid)
                elif event == 0 and received == signal.SIGTRAP:
                    self.note_call(pid)
            ptrace(
                CONTINUE,
                pid,
                0,
                0 if received in (signal.SIGTRAP, signal.SIGSTOP) else received,
            )


def load_address(pid: int) -> int:
    return int(Path(f"/proc/{pid}/maps").read_text().partition("-")[0], 16)


def prefix(symbol: str) -> str:
    """Leaves out the parts of a name that change from one build to the next."""
    return re.sub(r"17h[0-9a-f]{16}E$", "17h", re.sub(r"\.llvm\.\d+$", "", symbol))


def main() -> None:
    binary = Path(sys.argv[1]).resolve()
    tracer = Tracer(binary)
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "main.flow").write_text(PROGRAM)
        if (shell := os.fork()) == 0:
            os.chdir(folder)
            ptrace(TRACE_ME, 0, 0, 0)
            os.execvp("sh", ["sh", "-c", RUN, str(binary)])
        tracer.follow(shell)
        if not Path(folder, "out").exists() or not tracer.called:
            sys.exit("the traced run failed")
    names = sorted(set(map(prefix, tracer.called)))
    Path(__file__).with_name("engine-functions.txt").write_text("\n".join(names) + "\n")


main()
