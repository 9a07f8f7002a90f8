# What a command leaves running

**Problem.** `cmd > >(gzip > all.gz)` saved a cut-off archive with exit code 0, because all that was left of a command was
killed when its shell exited. Waiting for everything instead would hang on any daemon, and waiting for the end of
`stdout` would hang on those that inherit it.

The guard now looks at the survivors' pipes in `/proc`, and `guard/leftovers.rs` decides:

| Survivor | What happens | Why |
|---|---|---|
| Reads no pipe as its `stdin` or by name | Killed | A daemon. Pipes on other descriptors are mostly its own, or leaked. |
| Reads a pipe that no daemon can still write | Gets `--grace` | All that it will get is the command's output. So does the next stage after it. |
| Reads a pipe that a daemon holds | The daemon is killed, and the reader lives while it is busy | `exec > >(tee log); server &` and `sleep infinity \| server &` look the same from outside. |

After the grace period the step fails if such a reader is busy or has input left. One that is idle with an empty pipe is
killed in silence. That could cut off a slow upload, but failing would break every daemon that was started from a
here-document or a `while read` loop, which holds just such a pipe. A script's `>(...)` is told from those by its wrapper's
name: see [known-slow-reader-killed](bugs/known-slow-reader-killed.md).

A process that was forked a moment ago may not have its pipe on `stdin` yet. So nothing is killed while any survivor is
running, for up to half a second. A command that leaves nothing pays for none of this.
