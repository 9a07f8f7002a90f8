"""Runs random scripts in `sh`, with plain bash as the judge. As root, it runs them as the user 65534."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from generator import Script

NOBODY = 65534
# It only tells a hang from a busy machine.
SECONDS_MAX = 300
PROGRAM = """treatment main() {
let r = sh('''SCRIPT
''', check: false, keep_optional: ["f*"])
r.stdout | write("out")
r.stderr | write("err")
r.files | write_files("kept")
"{r.status}" | bytes() | write("status")
}
"""


@dataclass
class Result:
    # `None` if the run itself has failed or hung.
    status: int | None
    printed: bytes = b""
    files: dict[str, bytes] = field(default_factory=dict, repr=False)
    said: bytes = field(default=b"", compare=False)


def execute(argv: list[str], top: Path) -> Result:
    environment = {"PATH": os.environ["PATH"], "HOME": str(top), "TMPDIR": str(top)}
    child = subprocess.Popen(
        argv,
        cwd=top / "work",
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        start_new_session=True,
    )
    try:
        printed, said = child.communicate(timeout=SECONDS_MAX)
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()
        return Result(None, said=b"it hangs")
    return Result(child.returncode, printed, said=said)


def run(binary: str | None, script: str) -> Result:
    """With no binary, in plain bash."""
    with tempfile.TemporaryDirectory() as name:
        top = Path(name)
        work = kept = top / "work"
        work.mkdir()
        if binary is None:
            result = execute(["bash", "-eo", "pipefail", "-c", script], top)
        else:
            (work / "p.flow").write_text(PROGRAM.replace("SCRIPT", script))
            result, kept = execute([binary, "run", "-q", "p.flow", "--scratch", f"{top}/scratch"], top), work / "kept"
            if result.status != 0:
                return Result(None, said=result.said)
            status, printed, said = ((work / it).read_bytes() for it in ["status", "out", "err"])
            result = Result(int(status), printed, said=said)
        result.files = {path.name: path.read_bytes() for path in kept.glob("f*")}
        return result


def trial(binary: str, seed: int) -> str:
    script = Script(seed)
    got = run(binary, script.text)
    wanted = None if script.family == "hidden" else run(None, script.ideal)
    if got == wanted or wanted is None and got.status:
        return "right"
    # A few scripts race with themselves.
    if wanted is not None and any(run(None, script.ideal) != wanted for _ in range(5)):
        return "racing"
    print(f"Seed {seed}, of the family `{script.family}`:\n{script.text}\nWanted {wanted or 'a failure'}\nGot {got}\n")
    return "wrong"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--seeds", default="0..300", help="such as 0..300")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--path", default="/usr/bin:/bin", help="where scripts find bash and other programs")
    options = parser.parse_args()
    os.environ["PATH"] = options.path
    seeds = range(*map(int, options.seeds.split("..")))
    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(options.jobs) as pool:
        binary = shutil.copy(options.binary, name)
        if os.getuid() == 0:
            os.chown(name, NOBODY, NOBODY)
            os.setgroups([])
            os.setgid(NOBODY)
            os.setuid(NOBODY)
        counts = Counter(pool.map(lambda seed: trial(binary, seed), seeds))
    print(dict(counts))
    sys.exit(counts["wrong"] > 0 or counts["racing"] * 20 > len(seeds))


if __name__ == "__main__":
    main()
