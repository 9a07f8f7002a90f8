"""watch.py ENOUGH COMMAND...: runs it on four processors, and prints its exit code, its seconds, and its longest standstill.
In a standstill its processes write nothing, and hardly a thread of theirs wants a processor or the disk.
The run is cancelled once one has lasted ENOUGH seconds."""

import os
import random
import subprocess
import sys
import time


def sample(root):
    todo, busy, written = [root], 0, {}
    while todo:
        pid = todo.pop()
        try:
            written[pid] = sum(int(line.split()[1]) for line in open(f"/proc/{pid}/io") if line.startswith("wchar"))
            for task in os.listdir(f"/proc/{pid}/task"):
                todo += open(f"/proc/{pid}/task/{task}/children").read().split()
                busy += open(f"/proc/{pid}/task/{task}/stat").read().rsplit(")", 1)[1].split()[0] in "RD"
        except (OSError, IndexError):
            pass
    return busy, written


allowed = sorted(os.sched_getaffinity(0))
four = random.sample(allowed, min(4, len(allowed)))
run, began = subprocess.Popen(sys.argv[2:], preexec_fn=lambda: os.sched_setaffinity(0, four)), time.time()
since, before, longest = time.time(), {}, 0
while run.poll() is None and longest < float(sys.argv[1]):
    time.sleep(0.5)
    busy, written = sample(run.pid)
    if busy > 30 or sum(count - before.get(pid, 0) for pid, count in written.items()) > 200_000:
        since = time.time()
    before, longest = written, max(longest, time.time() - since)
took = time.time() - began
run.terminate()
print(run.wait(), int(took), int(longest))
