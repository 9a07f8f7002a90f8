# Ten thousand roots

**The problem.** [Starts grew slower with the open runs](many-roots.md), and take-overs missed their targets, for no known reason. So
`timing.py` now prints one run's requests and events, and the processor time of each kind of process.

**The question for more machines.** One machine's 32,768 threads hold about 4,000 roots. With 10,000 open, do runs still start in
0.25 s at 50 a second, and do the 2,000 of a lost machine have new roots in 15 s?

## What took turns

| Finding | Measured | Change |
|---|---|---|
| The timing itself: queries passed through a relay in the Python process that also polled the disks | `lose-host 200` at a load of 100: 4.1 s between two steps, and 1.1 s without the relay | Replicas reach the database directly |
| A probe of the disk's room for each claim, take-over and hosted start, one at a time | 4 to 6 ms of a core each. That 1.1 s became 0.4 s | A probe stands for a second, while the disk's counts show plenty |
| Round trips under the database's one lock | 44 for a run with a webhook, and now 17 | Savepoints and notices go with the next statement, a run is claimed as it is accepted, and a dispatcher looks before it locks |
| The scheduler passed over all runs whenever one connected or closed | With 10,000 open, runs waited 7 to 10 s for engines, and now 42 ms. Its machine also went from 4 cores to 8 | Two indexes |
| A tether's port, with `SO_REUSEADDR` | 6.3 ms among 10,000, and 0.4 ms without | It isn't set |
| A claim counts the running runs under the lock | 10 ms with 10,000 | Once instead of twice. It still holds the lock half the time at 50 runs a second |

Supervisors' lookups also share queries, and a bulletin is one text instead of a list. Neither was timed alone. A wrong guess was that
the gap of 4 s came from placing roots on the paused host, which the orchestrator has dropped by then.

## One machine

A release build on 32 cores, one run of each. The machine's host was short of processors, so only the first row shows what the product can do.

| Case | Median | Slowest 1% | Waiting for the host's processors, in the whole case |
|---|---|---|---|
| `lose-host 200` | 9.6 s | 10.0 s | 64 s |
| `lose-waiting 2000` | 17.9 s | 23.6 s | 441 s |
| `start 3000` | 0.37 s | 1.46 s | 602 s |
| `start 1200` | 6.1 s | 9.1 s | 734 s |

A start makes four requests in turn, so 0.1 s is the least. In the median run of `start 3000` they took 217 ms of 362. A take-over
begins after 8.5 s of silence, and then makes about 31 requests, 26 of them in turn. 2,000 took 235 s of processor time: 95 in roots,
75 in the store, 35 in replicas and 19 in the timing. On all 32 cores that is 7.3 s, so 15.8 s is the least there. Only about 14 cores
were busy, and the slowest run waited 12 s for its turn. Whether the host explains all of that is unknown.

The last row shows no sign of more work for each start. With 45 runs open and 80 started at 10 a second, at a load of 200, the builds
from before and after these changes were run in turn, three times each. Both made 22 requests a run. PostgreSQL took 12 to 13 ms a run
before, and 11 to 12 after. All processes took 239 to 249 ms in the earlier release build, and 270 to 279 in the later debug build. The
medians were 1.41, 1.28 and 0.46 s before, and 0.91, 1.21 and 0.42 s after.

## Ten machines

Each had 8 cores: one for three replicas and PostgreSQL, one for the orchestrator and the engines, five for roots, and three for
SeaweedFS, with runs divided among them by id. The store was 25 ms away and the others 2 to 3 ms, through tunnels that use the
machines' own cores. Each row is one burst of 750 runs, whose answers were checked, and one pause of a host. The waiting runs were not
seen to their ends.

| Open | First command: median, slowest 1% | A paused host's roots |
|---|---|---|
| 0, before the scheduler's indexes | 0.23 s, 0.33 s | |
| 10,000, before them | 7.8 s, 11.3 s | The last of 1,996 after 50 s. 392 roots died meanwhile |
| 5,000 | 0.19 s, 0.38 s | The last of 1,015 after 16.0 s, and half after 11.2 s. No other died |
| 10,000 | 0.26 s, 0.87 s | Half after 21 s, and some not after 70 s. Two more hosts fell silent |

**What is left is the hosts' processors.** A waiting root took 1.3 to 1.8 ms a second there, mostly in its runtime's threads, so 2,000
took 3 of the 8 cores, and a burst left hosts 55 to 70% busy. The fastest start took 0.14 s with 5,000 open, and the database's share
of the slowest 1% was at most 51 ms. A take-over took 70 to 100 ms of a core. With 500 more roots each, hosts fell behind. In the first
trial their roots then polled the store, 1,000 times a second on each, and those that were sampled had lost their leases. A limit of
eight take-overs at once for each core was meant to prevent that. It didn't at 250 roots a core, and wasn't timed alone. The next step
would be a waiting root that wakes less often.

The wait for such a turn at first ignored cancels, so a cancelled run still got a root that could start commands. It now goes straight to
its `finally`. Of 110 runs that came to a host with 64 turns, 25 were cancelled as they waited: all 25 were resumed before, and none after.
