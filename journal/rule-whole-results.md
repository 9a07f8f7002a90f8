# A result is whole only when nothing can still write it, and its inputs were what it was given

**The problem.** Testers found ten ways to a cut or wrong result with exit 0. Each was a pair of a way out and a writer that
the earlier rule ([rule-command-ends](rule-command-ends.md)) hadn't met: a pipe and a service, a kept file and a worker, a
checkpoint and a changed input. `crates/commands/tests/commands/wholeness.rs` now runs each kind of writer against kept files and pipes.

## Who is asked

| Question | Asked of | For |
|---|---|---|
| Can one of its own processes still write it? | The guard, in `writing_jobs.rs` | Kept files, `emit` and pipes alike |
| Can something that outlives it? | The kernel, in `await_writers`: a lease for a file, a hang-up for a pipe | A worker's files, and pipes |
| Were its shared files unchanged? | `check_inputs` | The outcome, early output, kept files, answers and checkpoints |
| Did a shutdown cut it short? | The guard, and the witness in its cgroup | The same |

## Choices

Only the chosen ones were built. The others were ruled out by reasoning.

- **Pipes belong to the attempt.** Failing a step whose pipe still had a writer would have refused a recorder that ends its
  recording on SIGTERM, and missed one that opens the pipe anew for its last words.
- **A lease, and not `/proc`, for a worker's files.** It goes by the file, so it sees mappings, other names and strangers.
- **inotify for shared files.** The time of change moves with each link. A hash after each command would read a film 700
  times. Read-only mounts need a container, and forbid the `sed -i` that the manual allows. Hashes are what is left without a watch.
- **The witness is a fork that blocks every signal.** One that died of the signal would race with the command's exit, while a
  pending signal shows as soon as it is sent. It is in the cgroup and not the process group, which `timeout` and `kill 0` signal.
  It shares no memory with the guard, since the kernel would then kill both for the command's excess.

## What the witness costs

1,000 items that each pipe a byte through `cat`, four at a time, on a debug build and a machine with a load of about 90, three runs
each in turn:

| | Seconds | Processor seconds |
|---|---|---|
| Without | 3.6, 4.1, 2.9 | 3.9, 4.3, 3.7 |
| With | 6.5, 5.8, 3.8 | 5.6, 5.6, 5.2 |

That is about 1.5 ms of processor time for each command. One that is expected to be [brief](brief-commands.md) has no witness until it
turns out not to be. A witness has [since](bugs/witness-slows-short-commands.md) come to stay in a cgroup that is used again.

## Not done

`emit` has no moment at which the command waits, so a file that changes between its declaration and its link can't be told
from one that was declared later. Counting a pause of the engine as a loss would need a threshold, and would restart every
command that went on working meanwhile. [emit-declaration-races](bugs/emit-declaration-races.md) stays open.

## What a tester found

- The watches [took all of inotify](bugs/shared-files-take-all-watches.md), and now keep to a share.
- On a disk whose `shared` files are compared by content, a `repeatable` step had them read before its result and again before its
  outcome. A worker's 40 items with 200 MB on tmpfs took 7.6 processor seconds, against 4.3 in 0.5.0. One reading now serves both.
- The witness [slowed short commands](bugs/witness-slows-short-commands.md).
