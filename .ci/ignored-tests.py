"""Declares a job for each ignored Rust test: those that need root, a server or gigabytes."""

import json
import shlex
import subprocess

# These wait for the quiet phase, and take this many of its 20 slots.
QUIET = {
    # Hundreds of engines, two tests at a time.
    "tree_uses_80_engines": 9,
    "limits::memory::a_storm": 9,
    # `strace` stops it at every system call, under the same lock of the kernel that other tests' forks take.
    "faults::system_calls": 9,
    # Many threads or syncs.
    "limits::items::saved_items": 1,
    "writes_and_syncs_slower_than_the_lease": 1,
    # These plant their own load on eight cores, and test the margin of a short lease under it. So each runs alone.
    "a_busy_tree_8_levels_deep": 20,
    "a_full_slow_link_and_busy_cores": 20,
}
# A test gives up by itself first, and tells why: after 1200 s at the latest for each of its runs.
SECONDS_MAX = 1800
NEEDS = {"windows::": "windows", "browser": "page"}

LIST = "cargo nextest list --workspace --locked --run-ignored only --message-format json"
names = []
for suite in json.loads(subprocess.check_output(LIST.split()))["rust-suites"].values():
    for test, facts in suite["testcases"].items():
        if facts["filter-match"]["status"] != "matches":
            continue
        names.append(test)
        slots = next((slots for part, slots in QUIET.items() if part in test), 0)
        words = [
            f"ignored/{suite['binary-id'].removeprefix('offshoot::')}/{test}",
            *(["--phase=quiet", f"--slots={slots}"] if slots else ["--phase=test"]),
            *[f"--seconds-max={SECONDS_MAX}", "--prints=test result: ok. 1 passed"],
            *["--needs", "tools", *(job for part, job in NEEDS.items() if part in test)],
            *["--", ".ci/own-processes", "env", f"--chdir={suite['cwd']}", f"CARGO_PKG_NAME={suite['package-name']}"],
            *[f"CARGO_MANIFEST_DIR={suite['cwd']}", suite["binary-path"], "--exact", "--ignored", "--nocapture", test],
        ]
        print(shlex.join(words))

if stale := [part for part in (*QUIET, *NEEDS) if not any(part in name for name in names)]:
    raise SystemExit(f"No ignored test has a name with {stale}")
