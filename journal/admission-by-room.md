# Admitting runs by room

## The problem

Far more runs than the machines could carry ended in two ways. With too few engines, each waiting run kept a root of seven threads. With too few cores, hosts
started every engine that they offered, until leases ran out: 1,000 runs on two cores made 15,000 threads and a load of 2,800.

## Waiting without a root

The core decides, in `coordinator/parking.rs`, from every engine's report and the root's own steps. Approvals go the same way, so the thread that compared
two answers of `status`, and read one of their texts, is gone.

| Option | Verdict |
|---|---|
| The orchestrator holds a place for 5 s, and the service wakes a run for it | Dropped on paper. A place would stand empty for a root's start, which is a quarter of a short run |
| **The front of each line keeps its roots, and queues like any run** | Kept. No place is held, and the order of requests needs no new rule. It costs 5 s worth of roots |
| Park a new run before it has a root, by its forecast | Not built. A hit in the cache needs no engine, and only a root finds that out. So a run that waits costs two roots |
| Park after 30 s of any wait | The orchestrator says instead whose turn is far off, so a burst leaves within 3 s and the next in line never does |

The front is two runs, and as many more as got a first engine in the last 5 s. So it doubles with each round of starts while there is room.

A run is parked for an engine only if no command would run again for that. The next root stays until the same subgraph has an engine, so each gets further.
The row has the deadline, and when that is up a root gives the verdict.

The core's simulator has `--crowds`: other runs take every place at times, and no finished command may start again. The service's has roots that park, among its faults
and restores. Neither has approvals, which the tests on real processes cover.

## Processor time

| Measure | Verdict |
|---|---|
| The kernel's pressure figure | Dropped on paper. It is near 100% for any busy machine, and doesn't say how far over it is |
| How long engines take to arrive | Dropped on paper. A slow wrapper or an unreachable root looks the same |
| **How long 8 ms of work take** | Kept. It counts affinity, cgroups and neighbours, and is taken only when half an allowance of starts is spent |

Starts never stop altogether, since what runs may be waiting for one. Such a wait takes no engine back. It was excused from the deadline, [until that was undone](one-door.md). Roots have the lower limit, so a backlog stays in the queue.

## Figures

`bench overload` gives a service the same runs twice: a few at a time, and all at once.

| Case | 3291e3fe | Now |
|---|---|---|
| 500 runs for 48 engines, on an idle machine, three times: failed | 0 | 0 |
| Its throughput against the best | 95 to 98% | 95 to 96% |
| 200 to 500 runs on one core that other work shared: failed | 0 of 300 | 0, in five trials |
| Its median number of roots | 162 | 10 to 18 |
| Its throughput against the best | 71% | 72, 81, 87, 112 and 116% |
| Its processor time against the best, twice | | 107% |
| 80 runs for one engine: roots, and `/demand` | | 6, and 79 engines, also after the orchestrator was killed |

The throughput on a shared core says more about its neighbours than about the change, and the processor time is the better guide. The old build's 1,000 runs on two cores were stopped after five minutes, so its
failures weren't counted. With 500 runs for 48 engines, parking hardly lowered the median number of roots, since the burst is over in 20 s. With 1,500, on a loaded machine and only once, none failed, the throughput was 108% and the median was 434 roots: those at the front, and newcomers in their first seconds.

## What is left

- An `each` that has finished any item counts as unsettled, so a run between the stages of its items keeps its root.
- `offshoot run` with its own orchestrator has no limit by processor time.
