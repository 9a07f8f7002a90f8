# Running on many machines

## The problem

Every other measurement is from one machine, where nothing is slow, silent or out of step. `bench/scale` ran on 51
AMD EPYC virtual machines: mostly 2 cores, with roots on 4 or 8. Their traffic goes through tunnels that use their own
cores: on a busy worker the tunnels took more CPU than the engines. Each case ran once, at 1ceb976, and every output was
checked in Python.

## What held

| Case | Result |
|---|---|
| `tree.flow`, 20 GB, through a power loss, a destroyed machine, a partition, clocks an hour out and a killed orchestrator | Right in 112 s, with 22 engines lost and 78 MB redone |
| The same with unrepeatable leaves, and without killing the orchestrator | Right in 165 s, with 12 lost. Another run lost power at the root, and was right after `resume`. |
| 1,000 children of one root | Right. The root took 27 MiB, and 0.6 cores in its busiest second. |
| 200 GB through 50 trees of 20 engines, losing 419 | Right in 206 s. The root took 45 MiB and 0.54 cores. |
| 8 levels | Right, but at only 48 MB/s. Why wasn't found out. Between network namespaces on one machine it later gave 260 to 370 MB/s, against 500 for one level, so depth alone isn't the cause. |
| 500 runs while 5 of 46 hosts die silently | All ended as they should. The time added was 3.2 s at the median, and 62 s for the slowest 1%. |

## What failed

**Many runs on one link collapse.** 1,100 runs were held open on one service, and let go at 22 a second, which asks for
about twice what its link carries. Hardly any finished in two minutes. With no fault injected, 15,000 engines were lost
to leases, runs used up their attempts, and 971 of 1,400 had failed or were unfinished at the deadline. The kernel held
22,000 TCP sockets, 12,800 of them orphans, and had been under memory pressure. The likely cause is that a connection
that is silent for 2.5 s is closed and replaced, so the kernel goes on sending its queue while its successor sends the
same data again. Leases then wait behind all that. [The fix](overload.md) came later, and hasn't run on separate machines.
400 runs let go at 8 a second were all right.

**The slowest 1% missed 2 s.** With 1,500 runs open and 5 new a second, it was 4.3 s on one service and 8.2 s on the
other. One `tree.flow` at 2 GB takes 11 s alone, all of it through the service's link, and the others queue beside it.
The mix itself asks for 65 MB a run each way, since a small run's three commands pass their data through the root. That
is 325 MB/s at 5 runs a second, against links of about 300. On one crowded machine with no limit on the link, 160 timed
runs beside 150 held ones had 1.7 s added at the slowest 1%, and 3.9 s at worst, for a `tree.flow`.

**Object storage didn't scale, and nor did `curl`.** Two 200 MB streams on each machine, with SeaweedFS on 14 others:

| Machines | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| Offshoot, MB/s | 181 | 287 | 382 | 314 |
| `curl` piped into `curl`, MB/s | 186 | | | At most 357 |

That is 22% of linear. The limit is the store or its network, so whether Offshoot would scale beyond it is unknown.

**A cache filled the disk.** With the state folder and an output on an 8 GiB disk, the root's spool grew toward its
50 GiB quota, and the sink ended the run as `over_limit`. `resume --spool 1GiB` finished it, with right outputs. The
spool now leaves room on its disk, which hasn't been measured here.

**A host that came back quickly kept dead engines' folders.** Its one sweep passed over folders younger than a minute.
It now sweeps when it starts, and needs no age where the engine's record shows that it had started. A power loss
can still leave an empty folder, as on 3 machines of 5.

**Four healthy engines moved at once**, with their subtrees, and 2 GB was redone. The answer was right. They were on that
full disk, and an engine leaves when its disk fails it, so that is the likely cause.

## Mistakes in the tests

- A rebooted host is the emptiest, so it got every engine of a resumed run, and the faults aimed at other machines missed.
  Count a fault only if the events show a lost engine.
- The first 1,000-engine tree was stopped by a 50 s limit taken from one machine. Its streams cross six slow hops.
