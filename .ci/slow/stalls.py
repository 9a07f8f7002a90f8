"""Usage: stalls.py CGROUP SLOWDOWN STALL_MS

Keeps freezing a cgroup, as a host does that takes a machine's processors away.
"""

import random
import sys
import time
from pathlib import Path

TURN_SECONDS = 0.004
STALL_GAP_SECONDS = 5

state, slowdown, stall = Path(sys.argv[1], "freezer.state"), float(sys.argv[2]), float(sys.argv[3]) / 1000
while True:
    time.sleep(TURN_SECONDS)
    is_stall = random.random() < TURN_SECONDS * slowdown / STALL_GAP_SECONDS
    if seconds := TURN_SECONDS * (slowdown - 1) + stall * is_stall:
        state.write_text("FROZEN")
        time.sleep(seconds)
        state.write_text("THAWED")
