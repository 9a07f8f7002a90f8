# Promise check of 0.5.0, at 43ae9ee5, by a model

In 946 runs of the release build, with 1,077 faults, no output was lost, wrong or mixed, no secret leaked, and no `once` command started twice by itself.
Four open bugs were found, and two more that are mended. "Held" means only that these runs showed no breach. The seeds were fresh, and the machine's load was about 50 to 150 on 32 cores.

The promises were listed from the brief and the manual. The product's code was read only to explain one stall.

| Promise | Source | Result |
|---|---|---|
| Streams are whole and in order, and outputs rest on one finished attempt at each command | Brief, Promise 1 | Held |
| What is shown or acknowledged never changes | Brief, Promise 2 | Held |
| An engine keeps to `--memory` | Brief, Promise 3 | Held. On the five hosts, at most 40 of 64 MiB and 145 of 256, without the guard |
| With no engine, a run ends by name and can be resumed | Brief, Promise 4 | Held |
| Orphans stop within the lease, and attempts don't overlap | Brief, Promise 5 | Held |
| Faults cost only time | Losses | Held, but 4 of 73 runs [stood still for two minutes](bugs/dormant-attempt-holds-up-reports.md), all with `artifacts`. They then ended rightly |
| `once` starts again only after `--again`, and never before its approval | Commands, Approvals | Held. Two runs asked for `--again` with no sign of a start near the loss, as in [`once-fails-without-acting`](bugs/once-fails-without-acting.md). They weren't traced |
| Frozen commands and finished results outlive a parent or a root | Dormancy | Held, through 178 thaws on the five hosts |
| Dormant engines go when their run ends | Dormancy | [Not always](bugs/dormant-engine-outlasts-run.md). One command and two guards were left as one campaign ended, on a host whose agent had been killed. That they were dormant is inferred |
| A loss with a second copy repeats no producer | Data movement | Held in 3 trials, with two holders lost 4 s apart. With 1 s between two silent holders, producers often ran again, also at d3506f69 |
| `prefer`, `weight`, `memory` lists and `output_pipes` change no output | Language, Resources | Held, in 34, 41, 16 and 6 runs, with 31 steps up in memory |
| Many filters on one stream of files each get exactly their own | Files | Held in 49 runs, of up to 66,000 files and 100 filters |
| An accepted run ends once, a key gives one run, and all replicas say the same | Service, Replicas | Held, but for artifacts |
| A parked run goes on or is cancelled, with one `finally` | Approvals, Orchestrator | Held. See below |
| Artifacts are whole, and those of each saved attempt are kept | Reports | Held for `run` (762) and one service (107). **[Not with replicas](bugs/artifacts-stay-on-one-replica.md):** 22 of 32 that were listed gave 404, and roots on hosts gave none |
| `submit --run` gives the run's exit code, `stdout` and outputs | Service | Held, in 177 runs |
| Usage is the sum of the runs' events, and equal on all replicas | Page | Held within 0.02 s for each name, over 1,475 s and at least 50 lost roots. It also held through a take-over by another service |
| A commit starts one run, and the forge gets its last status | Pipelines | Held for 93 runs and 1,688 statuses. The mock forge refused or dropped 15% of its answers, and went away 5 times |
| A green job has succeeded, and doesn't run again | Pipelines | Held for 809 statuses and 403 `job_finished` events |
| The floor is a time that the run couldn't go below | Command line | **[Broken](bugs/floor-passes-the-runs-time.md)** in 2 of 73 runs |
| What `after:`, `try`, `cache_folders` and `--reuse` do | Language, Failures, Cache | Held in 64 small cases, once the pages were mended |

## The record

| Load | Runs | Faults |
|---|---|---|
| `checks/history --seed 9200` | 70 | 187 |
| `checks/history lab --weed --seed 9200` | 91 | 234 |
| `checks/promises --seed 9200`, with its scenarios | 44 | 97 |
| `checks/replicas --roots-on-hosts --seed 9200`, with a restore of the database | 94 | 30 |
| Five hosts in network namespaces: [the last check's load](promise-check-558803cb.md), with filters, `prefer` and `artifacts` | 73 | 286 |
| Nine machines with a bucket, the cache, Git and approvals | 41 | 78 |
| Approvals, cancels and pushes at one service, at three replicas, and with roots on hosts. The database, the store and the leader failed too | 270 | 84 |
| Runs that are cancelled as they park, or later, while the service is killed or stopped | 248 | 37 |
| Large streams of files, and second copies | 15 | 44 |

Only the first four are in the repository. All 73 runs on the five hosts had their outputs checked, the stalled ones included. The same loads ran on f8c15f5d before, and some on earlier builds.
That found [two](bugs/usage-counts-taken-over-run-twice.md) [faults](bugs/usage-keeps-unanswered-requests.md) in usage. The first one's case now passes. The second wasn't aimed at, and didn't recur.

**The checkers can fail.** They caught all 742 doctored records: 149 in `checks/history --self-test`, 377 of the five hosts, 92 of the nine machines, 100 of the service and 24 of the filters.
`checks/replicas --plant` saw its second run and its repeated `once` command.

## `finally` twice

It had been seen once, under great load, that a parked and cancelled run ran `finally` twice across a restart of the service. It didn't recur in 826 cancels through 114 restarts, of which 248
and 37 were on this build. Some of the earlier ones were on one shared core. So its cause is unknown.

`finally` did run twice in 2 of the 177 other runs, each near the loss of roots or their machine. In the five such cases that were read on an earlier build, the root or the store
was lost before the ending was saved. The manual now says so.

## The manual

About fifteen limits and warnings that the shorter pages had lost are back. The two that matter most: a treatment's parameter in `after:` doesn't wait for the checks of the block that was
given to it, and outputs that meet in one step all wait for a failed command. Three statements promised too much: of `dependency_folders`, of a green `repeatable` job, and of frozen commands.
The pages on images, Git, GPUs, mounted files, certificates, the host's store, the page and operating weren't compared with their old text.

## Not covered

- The brief's scale: 20 GB, and 300 hand-offs at once. Also cgroup v2, real machines, a real forge and Amazon S3.
- `--isolate`, images, signing in, upgrades, checkpoints of commands, and wildcards in `cache_folders`.
- Usage through a restore of the database, and against `/metrics`. Statuses of pull requests, and of `repeatable` jobs.
- Whether `prefer` and `weight` choose well. Pulses were only in use, and no fault was aimed at them.
- The open [overlap of a command on a replaced root](bugs/replaced-roots-command-overlaps.md) wasn't sought, so its absence here shows nothing.
