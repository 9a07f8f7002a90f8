# Ten thousand open runs, with a machine lost

## The question

On ten machines, 0.4.0's hosts were overloaded by a peer's loss, and the slowest 1% of new runs took 0.87 s to their first command
([the earlier trial](ten-thousand-roots.md#ten-machines)). [Pulses](pulses.md) and [admission by room](admission-by-room.md) have come since, and
were timed only with tens of runs. One machine can't say whether they hold with 10,000 open: the roots alone need more than its cores.

- Does the slowest 1% of 50 new runs a second reach its first command in 0.25 s?
- After a host goes silent, does each of its busy runs start its next command within 15 s? And after a host is cut off, and comes back?
- Does every run then end, with the right answer?

## Method

`bench/scale/open_runs.py`, with an optimised build of 643b0154 without link-time optimisation. Each figure is one trial. The machines are virtual, 2 to 3 ms
apart, and their network runs through tunnels on their own cores. One of 8 cores had three replicas, PostgreSQL and the client, and its host took up to a third of its time.
One of 4 had the orchestrator, and six of 8 had `--engines 200 --roots 2600`. A *steady* run keeps one engine at commands of a second, and a *waiting* one wants a tag that is scarce.
A burst is 50 new runs a second, of one command each. Both trials together took 41 core-hours.

## The first trial collapsed

The store was one SeaweedFS on 8 cores, and no host had the scarce tag. So requests were refused, and each waiting run kept its root.

| Open | First command: median, slowest 1% |
|---|---|
| None | 0.12 s, 0.22 s |
| 9,500, all with roots | 0.26 s, 2.5 s. The orchestrator's thread was 91% busy with refusals |
| With 500 steady runs more | The fleet went down before any fault, and hadn't come back after 13 minutes |

My mistake was not to count the store's requests first. On one machine, a packet counter gives:

| Run | Requests |
|---|---|
| Steady | 9.4 a second: 2.9 puts of events, 2.6 of the journal, 2.6 looks for a fence, 1 put of `stdout` |
| One command | 45 in all, of which about 15 serve the client that follows it |
| Waiting, with a root | A put of its line of progress, 0.04 a second at first |

So 500 steady runs and a burst need 6,900 a second, and that store answered 2,300. **But an overloaded store should cost only time, and it didn't:** see
[`slow-store-keeps-fleet-down`](bugs/slow-store-keeps-fleet-down.md). It needs a change to leases, and is left open.

## The second trial

Four such stores shared the runs by id, behind an nginx on each machine. One host had one scarce engine, which a run held, so the waiting runs were parked: 9,696 rows and 5 roots.

| Open | Fault | First command: median, slowest 1% (target 0.25 s) | To the next command: median, last (target 15 s) |
|---|---|---|---|
| None | | 0.12 s, 0.34 s | |
| 9,700 waiting, three bursts | | 0.20 s, 0.58 s; 0.14 s, 0.43 s; 0.28 s, 1.95 s | |
| And 300 steady | | 0.44 s, 1.67 s | |
| The same | A host is paused | 0.16 s, 5.2 s | 49 runs: 10.2 s, 10.4 s |
| The same | Another is cut off for 25 s | 0.14 s, 5.1 s | 56 runs: 10.7 s, 10.9 s |

Then 120 scarce engines came, and the 9,700 ended within 62 s. **All 16,300 runs succeeded, and each answer was checked.** The replicas replaced 109 roots that had fallen silent.

**The take-over's target is met, and the first command's is missed,** even with nothing open. In the burst whose slowest 1% was 0.43 s:

| Step | Median, ms | Slowest 1% |
|---|---:|---:|
| Accepted | 6 | 61 |
| Claimed | 2 | 11 |
| Its root has started | 86 | 298 |
| Its engine has started | 30 | 125 |
| Its command has started | 12 | 57 |

The root's start is the most: a process, a call to its replica, and requests to the store one after another. With each machine 3 ms away the round trips are
a small part of it, and the rest wasn't profiled here. In the burst of 1.95 s, acceptance alone took 1.53 s, while the replicas' machine lost 23 to 30% of its time to its host.
The 5 s after a fault fit the 77 roots that were sent to a silent host, and then to another. Rows that wait cost little: the hosts were idle, and the orchestrator under 10% busy.
