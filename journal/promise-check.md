# The promises of 0.3.0, checked under faults

A model that wrote none of the product listed what the customer's brief and the manual promise. It recorded what clients sent and got
back while real processes and their machines failed, and checked the records against that list. The figures are of a release build of
`ba56b64f`, on new seeds. Nothing was run again to make it pass.

**No record shows a loss, a wrong answer, a leak or a hang.** The history check's `lab` [had to be mended first](#what-went-wrong).

All of it ran at once on 12 cores of one virtual machine that other work kept busy, so the times say nothing about speed.

## What ran

| Name | What | Seeds | Size | Broken |
|---|---|---|---|---|
| Full | [The brief's failures at full size](#the-briefs-failures-at-full-size) | 41901, 41902 | 9 runs | 0 |
| Mix | [The model's own deployment, recorder and checker](#the-mixed-deployment) | 419001 to 419003 | 537 runs, 224 faults | 0 |
| History | `checks/history --runs 600 --jobs 4` | From 419100000 | 600 runs, 1,526 faults, 45 thaws | 0 |
| Replicas | `checks/replicas --roots-on-hosts --clients 6` | 419011 | 184 runs, 113 versions in a group, 30 kinds of fault | 0 |
| Meaning | `checks/meaning` | From 41910000 | 600 programs, of which 197 must fail | 0 |
| Memory | `checks/memory --mib 150`, also with `--storms` | From 419100 and 419200 | 12 programs and 4 storms | 0 |
| Lab | `checks/history lab --weed --seconds 120` | 419300000 | Stopped at first. Once mended, 84 runs and 263 faults | 0 |

## The promises

Each held in every record that is named beside it.

| Promise | Checked by | How |
|---|---|---|
| Streams are whole and in order, and outputs are those of one engine | Full, Mix, History, Meaning | Outputs are compared with what the checker works out itself. |
| Attempts are never mixed | Full, Mix, History | Each attempt stamps its output, and all that is made from it must have one stamp. |
| Acknowledged output is there, and stays | Full, Mix, History | 2,058 objects were polled and read again at the end. None changed or went. Each `stdout` that was seen begins the last. |
| Memory is bounded | Full, Mix, Memory, History | Peak resident size: at most 216 of 256 MiB, 103 of 128 and 50 of 64. |
| With no engine by the deadline, a run fails clearly and claims only what is saved | Full, History | The exit code, and `status` against the file |
| Orphans stop within the lease, and only a parent redoes their work | Full, Mix, History | Commands write the time to a file outside the run. No two attempts overlap, but for a machine that has just woken. |
| Faults cost only time, and every run ends | Mix, History, Replicas | A run ends as it is meant to, unless its `once` command was struck. That was so for 3 of Mix's. |
| An accepted run outlasts any machine, and all replicas agree | Mix, Replicas | Each is asked for the ending, `stdout` and downloads. |
| A key gives one run | Mix, Replicas | Each run is submitted again after its end, and looked for in the list. |
| Losing a host that has roots, or the leading orchestrator, fails no run | Mix, Replicas | Kills, pauses, cuts, and old and empty disks for hosts |
| A `once` command never starts twice | Mix, History, Replicas | 86 deployments left one line each. |
| Nothing deploys before its approval or after a rejection, and what deploys is the saved build | Mix | The times, and the hash of what the command got, in 105 runs |
| A group's runs take turns, in order | Mix, Replicas | The commands' own times, in Mix's 76 runs |
| A thawed command carries on rightly | Full, Mix, History | 24, 33 and 45 thaws, with right outputs |
| After a checkpoint, `stdout` has no gap or repeat | Mix, History | 34 of Mix's attempts began from one. |
| A live channel starts again after what was saved | Mix, History | 38 restarts in 75 channels. Each segment is whole, and none is missing. |
| The cache and `--reuse` give no stale or foreign result | Mix, History | Inputs change between runs. Mix had 357 hits and 137 reused commands. |
| `read_git` gives one commit, and trees that hosts keep are right | Mix, and History for trees | The branch moves, and commands spoil their inputs. Four commands in a run must hash one tree that was the tip during it. |
| `mounted` files and kept bucket sources have the object's bytes | Mix | 79 runs, with objects replaced between them |
| A command runs in its image | Mix | It fails if it sees the machine's `/usr`. |
| Passing `memory` ends a run as `over_limit`, and isn't cached | Mix | 41 runs whose shell hides the kill |
| A cancelled run can be resumed, and `finally` runs with the run's status | Mix, History, Replicas | Mix resumed 37. |
| Secrets are in no log, answer or stored file | Mix, History, Replicas | The answers and all disks are searched for them as plain text. |
| No root or command outlives its run for long | Full, Mix, History | Processes are listed at the end. |
| The history check's [other claims](../checks/history/README.md#claims): retries, widths, pools, workers, settling, events and logs | History | Its 64 checkers |

## The brief's failures at full size

Memory, spool and lease were the defaults. Data was in a tmpfs. Each 8 bytes of a stream follow from its seed and offset, and a
program apart from Offshoot checked all of them, or made the storm's digests.

| Case | Fault | Result | Peak |
|---|---|---|---|
| Storm: 300 hand-offs with engines 20 s away, each fed 64 MiB by an eager command | 10 engines killed | 300 right digests | 61 MiB while waiting, then 192 |
| 20 GB through four levels, to `append` | Level 2 killed at 6.02 GB, and the root at 13 GB | Right | 125 MiB |
| 20 GB through `tree.flow`, with delays of 0.5 to 20 s and a tenth refused | Level 2 killed at 6.02 GB, so 7 engines were lost | Right | 159 MiB |
| 20 GB from a command that differs each time | Its engine killed at 6.01 GB | All from the second attempt | 138 MiB |
| The same | The engine that reads it killed at 6.02 GB | Right, with 3 MB redone | 133 MiB |
| 20 GB from a `repeatable` command, to `append` | Its engine killed with 6.02 GB acknowledged | Right | 147 MiB |
| 20 GB, with `--deadline 8s` | The engine killed at 6.01 GB, and the orchestrator paused | `no_engine` after 18.3 s, which is a lease and the deadline. `status` matched the file, and `resume` finished it rightly. | 78 MiB |
| Orphans: 80 engines in four levels, whose 48 leaves write from background jobs | One of level 2 killed, and one paused for 25 s | Their leaves last wrote 0.01 s and 7.5 s later. All 24 thawed, and no other started again. | 51 MiB |
| The same with `freeze: false` | The same | 0.04 s and 8.5 s, and no two attempts at once | 53 MiB |

## The mixed deployment

It has three replicas with TLS, two orchestrators and three hosts, each with a network, processes and a disk of its own. Beside them are
PostgreSQL, SeaweedFS, a Git server and a registry. Ten or twelve clients submit seven programs with `--lease 3s --attempts 50`, and
the service has `--resumes 100`. Two campaigns had roots on hosts, and one had them on replicas.

Faults last up to 17 s, and came one, three and two at a time in the three campaigns. Each campaign had all 27 kinds:

| Victim | Faults |
|---|---|
| A host's or a replica's machine | Killed, paused, cut off from all or from one host, or restarted with an old or an empty disk |
| Roots, engines, guards, agents and services | Killed. Roots and engines are also paused, and engines and agents drained. |
| The leading orchestrator | Killed, paused or cut off |
| The database, and the store | Paused. The database is also killed. |

Its scripts, and those of the full-size cases, aren't kept in the project.

## The checks can fail

- Each of Mix's 19 checks caught a sound record that had been doctored against it, in all three campaigns.
- Eight wrong bytes that were put at 6 GB of a 20 GB output were found there.
- The history check's self-test caught its 139 doctored records, and `checks/replicas --plant` saw second runs and repeated `once` commands.

## What went wrong

- **The lab doesn't get over its own power loss.** The machine's disk then gave `Input/output error` at every boot, so the model stopped
  the campaign. Two hosts' agents had mount namespaces of their own in which that disk was still mounted, since the lab's own mounts were private. Another
  model made them shared, and the same seed then ran to its end on the same binary.
- **The lab asks for more than the manual.** On a debug build of `fbc5319d`, with `--seed 418300000`, 1 of 13 runs broke `survives`. The store was
  paused for 6.5 s, and a root with a lease of 3 s stopped. [Storage](../docs/storage.md) says that it must, but the checker didn't
  accept that ending. `survives` now does. Three other claims still break on that seed, apparently from the same ending: `no_false_death`,
  `status_is_exact` and `machines_end_clean`.
- **A `once` command can fail a run without having acted.** Two of Mix's three such runs say that it had started, though its first line never
  ran. Its host or the store was paused at about the time of its start. The third had finished 0.5 s before its root's machine was lost.
- A trial of the history check on a binary that lacked `196970bb` broke `unchanged_work_is_reused` in 2 of 150 runs. That commit is the fix.

Nothing else broke on `fbc5319d`: 433 runs of Mix, 130 of History, 148 of Replicas, 200 programs of Meaning, 8 of Memory and four
full-size cases.

## Not checked

- Physical machines, a real loss of power, clocks that drift, slow links and full disks.
- Amazon S3, a store that loses data, a fail-over of PostgreSQL, Kubernetes, cloud back ends, Windows and macOS.
- `--isolate`, the rights of tokens and teams, cache scopes, priorities, quotas, GPUs, `--notice`, and the limits on `cpus` and `disk`.
- An approval's `by` and `timeout`, Git's submodules, LFS and logins, private registries and tags that move.
- Upgrades, test reports, the page and the language server.
- A day's load of 5,000 runs, channels that last for hours, and 20 GB through a service or a bucket.
- The [known issues](../docs/known-issues.md), which stand. Nothing here was aimed at them.
