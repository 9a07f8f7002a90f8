# Promise check of recovery and scheduling, at 0c6d75c1, by a model

No run gave wrong bytes, mixed or overlapping attempts, a second `once`, or a changed output. Two needless failures were found.
"Held" means only that these runs showed no breach. The build was optimised, and the machine's load about 100.

## Promises

| Promise | Source | Result |
|---|---|---|
| Outputs are whole, in order, and rest on one finished attempt at each command | Promise 1 | Held |
| `once` starts again only after `--again` | Commands | Held, through 107 uses of `--again` |
| Attempts never overlap, also when a served root's successor waits no lease | Promise 5 | Held |
| What is shown or acknowledged never changes | Promise 2 | Held, in 6,470 looks |
| An engine keeps to `--memory` | Promise 3 | Held: at most 48 of 64 MiB, and 131 of 256, without the guard |
| A run ends | Promise 4 | Held, but see below |
| Later runs start long items first, and results keep their order | Language | Held: a long item near the end started in the first half of 186 of 304 second runs, and 17 of 320 first runs |
| A wrong length costs only time | Language | **Broken:** [`start-order-passes-spool`](bugs/start-order-passes-spool.md) |
| A loss costs an `each` only the items on that engine | Storage | Held in `churn-pack-after`. In the worst seed of `churn-tree`, 20 s were redone where 5 were unavoidable |
| A plain run outlasts its store's outage | Storage | Held, also through one of 40 s |
| Runs that share capacity, with priorities and `prefer`, all end rightly | Orchestrator | Held |
| A cancelled run ends within a lease | History check | **Broken:** [`cancel-waits-for-disk-sync`](bugs/cancel-waits-for-disk-sync.md) |

## Records

| Record | Runs | Faults |
|---|---|---|
| Own programs, each run twice with one `--cache` | 280 | 2,197 |
| The same on one orchestrator of 9 engines | 142 | 382, and 10 kills of the orchestrator |
| The same with the state in MinIO | 70 | 286, and 29 kills or pauses of the store |
| Up to 160 items, 64 MiB, small spools, and kills that never stop | 132 | 556 |
| A served root is killed once or twice, beside a stopped engine, guard or host, or a restarting orchestrator | 59 | Each run |
| `checks/history --seed 77100000` | 60 | 157 |
| `checks/history lab --seed 7713`, twice | 53 | 452 |
| `checks/promises --seed 771000` | 14, and 17 scenarios | 69 |
| `bench churn-pack-after churn-tree` | 10 with faults | A kill every 3 s |

- **The programs** are `each`es that are flat, chained by files, nested, linked, retried, caught, cached, on a named pool, or hold `once` or a sink. Engines are killed singly and in
  waves, paused, and drained. Roots are paused, and killed and resumed. Except in the fourth row, faults stop after 25 s.
- **The checker.** Each attempt stamps its output, repeats its input's stamps and checksum, and writes a timed trace. From the stamps in an output, a model in Python computes every byte.
- **It can fail.** It caught nine kinds of doctored record, 108 times of 108. With an engine and its guard stopped past the lease, which the manual excuses, the served check found an overlap of 3.7 s.

## What looked like a breach

- 18 runs with a spool of 6 or 16 MiB ended as `over_limit`. 16 were first runs without faults. Of the two second runs, one is the bug above, and the other failed only under kills.
- One run was unfinished after 120 s. Its outputs were larger than its spool, so each loss made its reader start again and the large items with it. That needed about 3 s, and a fault came
  every 1.5 s. Without faults, its `resume` took 6 s.
- One root was cancelled and two hosts left, as the rig's own shell exited while they were stopped. For the hosts that was reproduced, and the case held when run again. It isn't counted above.
- The lab's client piped into `resume` without `--compare-stdin`, which broke `survives` twice. It now gives the option, as the rest of the check does, and the second lab broke nothing.

## Not covered

Whether and when a pool gave way, and whose engines `prefer` got: only the answers were checked. Slow hosts, GPUs, workers, `live`, `--reuse`, thousands of items, and streams of gigabytes.
Cut networks only by `checks/history` and `checks/promises`, and so not in reordered runs. Replicas, and so most of `custody`. The soak loads of earlier checks. Commits after this one.
