# Promise check of second copies and outliving results, at 558803cb, by a model

No run gave wrong bytes, mixed or overlapping attempts, old bytes after a fresh attempt, a second `once`, or a changed output. One needless wait was
found and mended. "Held" means only that these runs showed no breach. The build was optimised, and the machine's load 50 to 600.

| Promise | Source | Result |
|---|---|---|
| Outputs are whole, in order, and rest on one finished attempt at each command | Promise 1 | Held |
| What is saved comes from each command's latest attempt, and its followers began after it | Storage, Dormancy | Held, through 673 thaws |
| `once` starts again only after an `--again` that names it | Commands | Held, in 117 such starts |
| Attempts never overlap, unless a whole host is paused | Promise 5 | Held |
| What is shown or acknowledged never changes | Promise 2 | Held, in 50,936 looks |
| An engine keeps to `--memory` | Promise 3 | Held: at most 44 of 64 MiB, and 159 of 256, without the guard |
| A changed input gets no old result | Dormancy, Storage | Held. A new secret, value, standard input or file ran the command again, and a changed source or a parameter was refused |
| A loss with a second copy repeats nothing | Data movement | Held. Two holders were lost behind a barrier, and none of 6 producers ran again in 6 trials with `--machine-life`. Without it, 2 did after a pause or a cut |
| Dormant engines give way to any run | Dormancy | Held within 2 s, also after the orchestrator's restart. **Broken** once their host had been away: [`forgotten-dormant-engine-keeps-place`](bugs/forgotten-dormant-engine-keeps-place.md) |
| They go when their run ends | Dormancy | Held after a success, a failure, a timeout and a cancel, also of a dead root. One was left after each of 4 runs whose host or orchestrator was away |
| They go after two minutes | Dormancy | Held: 123 s after the root's death, with a lease of 3 s |

## The record

- **371 random runs, with 1,714 faults,** on five hosts in network namespaces under an outside orchestrator. Engines, holders, parents, roots and hosts were killed or paused.
  Hosts and roots were cut off, engines drained, runs cancelled and resumed, and the orchestrator killed. About 45 staged cases cover the last five rows, three of them as a user with no cgroups.
- **The programs** have two or three stages, joined by barriers, shuffles or streams, with `once`, output pipes, `weight`, `memory` lists, `read_files` and chains of brief commands. Some wait for, or take a value from, a command that gives equal bytes or other ones.
  Most commands give 10 MB a second. 213 runs had `--machine-life`.
- **The checker.** Each attempt's bytes follow from a random stamp. It notes its times, and the stamps and checksums of all that it read and gave, outside the run. The checker walks back from the outputs.
- **It can fail.** It caught nine kinds of doctored record, 883 times of 883.

## What looked like a breach

Nine runs were given up after 40 s without progress, so their outputs weren't checked.

- Eight fell in the same 85 s, when many roots on the machine waited at their start or end. The likely cause is [`stuck-cgroup-delays-every-run`](bugs/stuck-cgroup-delays-every-run.md): the rig's killed hosts left frozen processes. It didn't recur once the rig let those die.
- One waited for the engines of three `once` commands, after a cut while they were being woken. The manual allows two minutes for that.

A file that is added to a glob before `resume` is left out, if the listing was over. That was so before. After a `resume`, followers may thaw before the command that they
waited for starts again. They then ran again too.

## Not covered

Promise 4, a service, buckets, `live`, the cache, `--reuse`, cgroup v2, streams of gigabytes, and the rate of settling beyond 20 engines. Whether a holder's second copy or a reader's cache saved a run. Commits after this one, but for 34 more runs of a debug build of b641accf, which held.
