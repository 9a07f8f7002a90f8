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
| 8 levels | Right, but at only 48 MB/s. [The second round](#the-second-round) found why. |
| 500 runs while 5 of 46 hosts die silently | All ended as they should. The time added was 3.2 s at the median, and 62 s for the slowest 1%. |

## What failed

**Many runs on one link collapse.** 1,100 runs were held open on one service, and let go at 22 a second, which asks for
about twice what its link carries. Hardly any finished in two minutes. With no fault injected, 15,000 engines were lost
to leases, runs used up their attempts, and 971 of 1,400 had failed or were unfinished at the deadline. The kernel held
22,000 TCP sockets, 12,800 of them orphans, and had been under memory pressure. The likely cause is that a connection
that is silent for 2.5 s is closed and replaced, so the kernel goes on sending its queue while its successor sends the
same data again. Leases then wait behind all that. [The fix](overload.md) came later.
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
spool now leaves room on its disk.

**A host that came back quickly kept dead engines' folders.** Its one sweep passed over folders younger than a minute.
It now sweeps when it starts, and needs no age where the engine's record shows that it had started. A power loss
can still leave an empty folder, as on 3 machines of 5.

**Four healthy engines moved at once**, with their subtrees, and 2 GB was redone. The answer was right. They were on that
full disk, and an engine leaves when its disk fails it, so that is the likely cause.

## The second round

The misses ran again at 23e3c59, on 20 hosts with 43 cores and up to four services of 8 cores.
`git show e4f34fd:docs/benchmarks.md` has the figures.

- **The collapse is gone.** The same 1,400 runs lost no engine, and the kernel held at most about 10,000 sockets, with
  hardly any orphans.
- **The spool left room.** When the root lost power, its 8 GB disk had 1 GB free. One `resume` finished the run.
- **The slowest 1% is still over 2 s**, at 2.3 s on four services. One run in a hundred is a `tree.flow`, so the target is
  in effect about those. A wrong guess: giving them a service of their own would spare them the other runs' traffic. It
  gave 7.0 s. Two of the five overlapped on that link, but the others were 7 to 8 s late too, so the busy hosts are the
  likelier limit. There were 18 by then, against 20 for the times alone. The other runs were all within 1.5 s.
- **8 levels are as slow as the network.** A few lines of Python that copy plain TCP round nine machines got 65 to 76 MB/s,
  and Offshoot 55 to 119. Delay isn't the cause: with a round trip of 2 ms between namespaces, it got 417.
- **Losing a first-level engine redid its whole stream**, in both runs that lost one: 4 and 5 GB, with right outputs.
  Thinning dropped every other old mark, always including the oldest, so no list reached back more than about 170 marks, or
  700 MB. An `each` of large items gets further ahead than that while one item is stalled, as it is during a lease. Kills
  on one machine had never shown it, since nothing stalls there. Thinning now keeps gaps in proportion to their distance.
  On one machine, a 3 GB stream with a stall of 3 s and then a kill redoes 1.1 GB, against all of it (one run each).

## The third round

The load ran again with 4 services on 8-core machines and 22 hosts of 2 cores: 1,508 runs open at once, and 5 new a second.
All 2,000 ended as they should. The 400 timed ones took 0.12 s longer than alone at the median, 1.85 s at the slowest 1% and
5.6 s at worst, so the target of 2 s was met, in one run.

The run before it had about 0.4 s at the median and up to 28 s. The one change to the code between them was to look less often
at a stream that has long stood still: each engine whose command left its input alone woke fifty times a second. That earlier
run had other service machines, so the gain can't all be put down to the change.

[The benchmarks](earlier-figures.md#separate-machines) also have the plain shapes on separate machines.

## Mistakes in the tests

- A rebooted host is the emptiest, so it got every engine of a resumed run, and the faults aimed at other machines missed.
  Count a fault only if the events show a lost engine.
- The first 1,000-engine tree was stopped by a 50 s limit taken from one machine. Its streams cross six slow hops.
