# The rule for how a command ends

## The problem

Three timers said that an output was whole. A daemon that left kept files alone for a second was killed, and the step passed. So was one that held `stdout`, at once. Output beside a full disk was
held for 2 s, and then used. And the words `No space left on device` in a log blamed the disk, so a test that printed them ended the run.

## The rule

No timer ever says that an output is whole. Timers may only fail a step.

| Output | The fact |
|---|---|
| `stdout` or `stderr` that is read | The guard holds a reading end, and the kernel says that no writer is left. The list of processes only gives the message its name, so a descriptor that is in flight in a socket counts too. |
| Kept files | No process is left, or the command says `daemons: true`. `cache_folders` count as kept, and `reports` don't, since no result rests on them. |
| Output that is used at once, beside a disk without its reserve | Status 0. The disk is looked at before each batch, and before each file of `emit`. A full pipe ends the attempt as `over_limit`. |

The engine's timeout held a writing end of each output, to see whether it was full, so no such pipe could ever close. It now opens one for a moment.

## What stays

- **The half second in which a process that is running may still open its pipe.** It is asked only once no output can be written, and decides whether to kill a reader or wait for it.
- **The lone `sleep` of a killed watchdog** is no job. If it holds an output that is read, it now fails the step like any holder.
- **A job in a step that keeps and reads nothing** is killed at once, as before.
- **An endless command that prints little** waits for ever on a disk without its reserve, if it is `check: false` or `repeatable`. Its log says why. Any bound would fail a long, sound command.

## What it deleted and cost

The judgement of readers by processor time and quiet, the pass for an idle one, the search of logs, and `HOLD_MAX`.

A step that leaves a holder or a daemon now takes `--grace` and fails, with what to write. The guard has a descriptor more for each output that is read. A `repeatable` or `check: false` command can't
stream more than a pipe's worth on a disk with under 1 GiB free. A request that is refused whole on a disk with its reserve now passes for the command's own failure, whatever the log
says: see [silent-refused-write-caught](bugs/silent-refused-write-caught.md).
