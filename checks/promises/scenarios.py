"""Cases for the promises that random programs don't reach."""

import hashlib
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from lab import Inconclusive, Lab, events, files, flip, processes, read, send, spools, tool, until

MIB = 1 << 20
GATE = "touch @HERE/waiting; until [ -e @HERE/go ]; do sleep .2; done"
SINKS = """
    let data = read("input") | sh('''cat''', repeatable: true) on engine()
    data | write("out/written")
    data | append("out/appended")
    data | chunks(1MiB) | write_files("out/tree")
    let effect = data | sh('''echo >> @HERE/starts; cat''', once: true, beside: [data]) on engine() | write("out/once")
"""


def make_input(mebibytes: int) -> bytes:
    data = os.urandom(mebibytes * MIB)
    Path("input").write_bytes(data)
    return data


def mount(folder: str, size: str) -> None:
    os.mkdir(folder)
    tool("mount", "-t", "tmpfs", "-o", f"size={size}", "small", folder)


def advice() -> list[str]:
    return [f"--again={name}" for name in set(re.findall(r"--again[ =]'?([^\s'`]+)", read("said").decode()))]


def require_sinks(lab: Lab, promise: str, data: bytes) -> None:
    outputs = [read(f"out/{name}") for name in ("written", "appended", "once")] + [
        b"".join(map(read, files("out/tree")))
    ]
    lab.require(promise, all(output == data for output in outputs), "an output is wrong")
    lab.require("CMD-8", read("starts") == b"\n" or advice(), "it started twice with no --again")


def peak_memory(root: subprocess.Popen[bytes]) -> int:
    """Waits for the run's end, and gives the largest resident size of any of its engines."""
    peaks = [0]

    def has_ended() -> bool:
        for pid in [root.pid, *processes("engine")]:
            peaks.extend(int(size) << 10 for size in re.findall(rb"VmHWM:\s*(\d+)", read(f"/proc/{pid}/status")))
        return root.poll() is not None

    until(has_ended)
    return max(peaks)


def full_disk(folder: str, size: str, lab: Lab) -> None:
    data = make_input(24)
    mount(folder, size)
    code = lab.wait(lab.run(SINKS, "--memory=64MiB", state="disk/state"))
    lab.require("OUT-2", data.startswith(read("out/appended")) and read("out/written") in (b"", data), "a torn output")
    lab.require("LIM-4", code in (0, 5), f"a full disk gave {code}")
    tool("mount", "-o", "remount,size=8g", folder)
    for _ in range(2):
        code = code and lab.resume(*advice(), state="disk/state")
    lab.require("RES-1", code == 0, f"resume gave {code}")
    require_sinks(lab, "LIM-4", data)


def small_spool(lab: Lab) -> None:
    data = make_input(96)
    body = """let data = read("input") | sh('''cat''') on engine()
        concat(bytes(data | sha256()), data) | write("out")"""
    code = lab.wait(lab.run(body, "--memory=64MiB", "--spool=8MiB"))
    lab.require("LIM-4", code == 0 or (code == 5 and lab.resume("--spool=1GiB") == 0), f"the run gave {code}")
    lab.require("LIM-4", read("out") == hashlib.sha256(data).hexdigest().encode() + data, "the output is wrong")


def damaged_spool(lab: Lab) -> None:
    data = make_input(96)
    body = f"""let data = read("input") | sh('''cat''') on engine()
        concat(sh('''{GATE}''', after: [data | count()]), data) | write("out")"""
    root = lab.run(body, "--memory=64MiB")
    until(Path("waiting").exists)
    if not (found := spools()):
        raise Inconclusive("nothing was spooled")
    for path in found:
        flip(path, 0.5)
    Path("go").touch()
    lab.require("CORE-5", lab.wait(root) == 0 and read("out") == data, "a damaged spool cost more than time")


def damaged_state(lab: Lab) -> None:
    """Damages each file of a killed run in turn. If that is refused, it mends the file and resumes again."""
    data = make_input(2)
    body = f"""{SINKS}
        let stored = data | sh('''cat''', once: true, beside: [data, effect])
        let kept = stored | write("out/kept")
        let gate = sh('''{GATE}''', after: [kept], beside: [effect])
        data | write("out/staged", after: [gate])
        stored | sh('''cat''', after: [gate], beside: [effect]) | write("out/late")"""
    for turn in range(40):
        os.mkdir(str(turn))
        os.chdir(str(turn))
        Path("input").write_bytes(data)
        root = lab.run(body)
        until(lambda: Path("waiting").exists() and read("out/once"))
        root.kill()
        lab.wait(root)
        targets = [path for path in files(".") if path.parts[0].startswith(("state", ".offshoot-")) and path.parts[1:]]
        if turn >= len(targets):
            return
        flip(targets[turn], 0.5)
        Path("go").touch()
        code = lab.resume()
        lab.require("LIM-7", code in (0, 1, 2), f"damage to {targets[turn]} gave {code}")
        for name in ("kept", "staged", "late", "written", "once"):
            allowed = [data, b""] if code else [data]
            lab.require("LIM-7", read(f"out/{name}") in allowed, f"damage to {targets[turn]} spoilt {name}")
        os.chdir("..")


def spoilt_staging(spoil: Callable[[Path], object], lab: Lab) -> None:
    data = make_input(4)
    Path("out").write_bytes(b"old")
    root = lab.run(f"""read("input") | write("out", after: [sh('''{GATE}''')])""")

    def staged() -> list[Path]:
        return [path for path in files(".") if ".offshoot-" in str(path) and read(path) == data]

    until(staged)
    spoil(staged()[0])
    Path("go").touch()
    lab.require("OUT-6", lab.wait(root) == 1 and read("out") == b"old", "a spoilt staging file was accepted")


def slow_link(lab: Lab) -> None:
    data = make_input(4)
    tool("ip", "link", "set", "lo", "mtu", "1500")
    tool("tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "8mbit", "burst", "32kb", "latency", "200ms")
    lab.require("CORE-14", lab.wait(lab.run(SINKS, "--lease=5s")) == 0, "the run failed")
    lab.require("CORE-14", not events("engine_lost"), "a full link lost an engine")
    require_sinks(lab, "B1", data)


def deadline(lab: Lab) -> None:
    body = """range(3) | each(n => sh('''sleep 7; echo x''') on engine(tags: ["gpu"]), width: 3) | write("out")"""
    code = lab.wait(lab.run(body, "--refuse=1", "--deadline=1s"))
    lab.require("CORE-10", code == 3 and b"gpu" in read("said") and not read("out"), f"refusals gave {code}")
    code = lab.resume("--refuse=0", "--capacity=1", "--deadline=5s")
    lab.require("CORE-11", code == 0 and read("out") == b"x\n" * 3, f"waiting for its own engine gave {code}")


def line_of_readers(lab: Lab) -> None:
    data = make_input(40)
    body = f"""let data = read("input") | sh('''cat''') on engine()
        range(6) | each(n => data | sh('''{GATE}; sha256sum''') on engine() | write("out/{{n}}"), width: 6)"""
    root = lab.run(body, "--lease=80s", "--memory=64MiB")

    def readers() -> list[int]:
        return [event["pid"] for event in events("engine_started") if event["subgraph"].startswith("each")]

    until(lambda: len(events("command_started")) == 7)
    dead, frozen = readers()[:2]
    send(dead, signal.SIGKILL)
    send(frozen, signal.SIGSTOP)
    Path("go").touch()
    began = time.monotonic()
    until(lambda: sum(event["outcome"] == "succeeded" for event in events("command_finished")) >= 5)
    lab.require("CORE-18", time.monotonic() - began < 50, "the others waited for a frozen reader")
    send(frozen, signal.SIGCONT)
    digest = f"{hashlib.sha256(data).hexdigest()}  -\n".encode()
    lab.require("CORE-18", lab.wait(root) == 0 and list(map(read, files("out"))) == [digest] * 6, "a wrong output")


def wide_each(lab: Lab) -> None:
    body = """range(200)
        | each(n => random_bytes(1MiB, n) | zstd(1) on pool(size: 2, slots: 100), width: 200)
        | sha256() | bytes() | write("{}")"""
    root = lab.run(body.format("out"), "--memory=64MiB")
    peak = peak_memory(root)
    lab.require("LIM-1", peak <= 64 * MIB, f"an engine took {peak} bytes")
    lab.wait(lab.run(body.format("expected"), "--single", state="single"))
    lab.require("LIM-2", lab.wait(root) == 0 and read("out") == read("expected"), "it differs from --single")


def stalled_events(lab: Lab) -> None:
    os.mkfifo("events")
    reader = os.open("events", os.O_RDONLY | os.O_NONBLOCK)
    body = """range(12000) | each(n => bytes("x") | write("out/{repeat("d", 250)}/{n}"), width: 64)"""
    root = lab.run(body, "--events=events", "--memory=64MiB")
    until(lambda: read("state/events.jsonl"))
    size = -1
    while size < (size := os.path.getsize("state/journal")):
        time.sleep(5)
    lab.require("LIM-10", root.poll() is None and len(files("out")) < 12000, "no item was held back")
    os.set_blocking(reader, True)
    while os.read(reader, MIB):
        pass
    lab.require("LIM-10", lab.wait(root) == 0 and len(files("out")) == 12000, "the run didn't carry on")


def rivals(lab: Lab) -> None:
    slow = lab.run(f"""sh('''{GATE}''', after: [bytes("slow") | write("out")])""")
    until(Path("waiting").exists)
    lab.require("RES-3", lab.resume() == 2, "a second root wasn't refused")
    code = lab.wait(lab.run('bytes("fast") | write("out")', state="fast"))
    Path("go").touch()
    lab.require("OUT-10", lab.wait(slow) or code, "both runs succeeded")
    lab.require("OUT-10", code or read("out") == b"fast", "the run that succeeded lost its output")


def modes(lab: Lab) -> None:
    os.umask(0o027)
    Path("old").touch(0o600)
    os.chown("old", 0, 12)
    lab.wait(lab.run('bytes("x") | write("old")\nbytes("x") | write("new")'))
    old, new = os.stat("old"), os.stat("new")
    found = old.st_size, old.st_gid, old.st_mode & 0o777, new.st_mode & 0o777
    lab.require("OUT-11", found == (1, 12, 0o600, 0o640), f"the size, group and modes are {found}")


def false_repeatable(lab: Lab) -> None:
    root = lab.run(f"""sh('''echo $SRANDOM; {GATE}''', repeatable: true) on engine() | append("out")""")
    until(lambda: read("out"))
    saved = read("out")
    send(events("engine_started")[0]["pid"], signal.SIGKILL)
    until(lambda: events("engine_lost"))
    Path("go").touch()
    lab.require("CORE-6", lab.wait(root) == 4 and read("out") == saved, "the run didn't end as diverged")


def bad_finally(lab: Lab) -> None:
    for state, script in (("fails", "exit 3"), ("overruns", "sleep 1000")):
        code = lab.wait(lab.run(f"}}\ntreatment finally() {{ sh('''{script}''')", "--finally-timeout=3s", state=state))
        lab.require("FAIL-8", code in (1, 5), f"a `finally` that {state} gave {code}")


SCENARIOS: dict[str, Callable[[Lab], None]] = {
    "full-output-disk": partial(full_disk, "out", "40m"),
    "full-state-disk": partial(full_disk, "disk", "10m"),
    "full-scratch-disk": partial(full_disk, "scratch", "2m"),
    "small-spool": small_spool,
    "damaged-spool": damaged_spool,
    "damaged-state": damaged_state,
    "edited-staging": partial(spoilt_staging, partial(flip, share=0.5)),
    "removed-staging": partial(spoilt_staging, Path.unlink),
    "slow-link": slow_link,
    "deadline": deadline,
    "line-of-readers": line_of_readers,
    "wide-each": wide_each,
    "stalled-events": stalled_events,
    "rivals": rivals,
    "modes": modes,
    "false-repeatable": false_repeatable,
    "bad-finally": bad_finally,
}
