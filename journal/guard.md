# Killing a command's whole tree

## The problem

An engine that is killed, frozen or cut off must stop writing within one lease, and that includes its commands'
background jobs and daemons. A dead or frozen engine can't do the killing, so something else must. The same thing must
tell commands apart: when one exits, its daemons go, and those of the 299 beside it stay. An engine's memory is counted
with its guard, and may be limited to 64 MiB.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| `PR_SET_PDEATHSIG` | Reaches only the first process, follows the spawning thread, and does nothing for a frozen engine. |
| Process groups alone | `setsid` leaves them, and every daemon calls it. |
| A cgroup or PID namespace for each command | Exact, but needs rights that containers often lack. |
| A supervisor for each command, as subreaper | Exact, but it is 300 more processes to count in the engine's memory. Even at 200 KiB each they would fill a 64 MiB limit. |
| The command's own process as subreaper | Costs nothing, but hands orphans to programs that never reap them. They stay as zombies, and a script that waits for a daemon to vanish hangs. |
| One subreaper, with a mark in the environment | `env -i` clears it, and programs that set their title overwrite it. |
| **One subreaper, with a mark in a resource limit** | Chosen. |

## The design

One guard for each engine starts every command and adopts their orphans. An orphan belongs to the command whose session
it is in, or else to the one whose tag it carries. The tag is the soft `RLIMIT_LOCKS`, which Linux doesn't enforce but
passes through fork, exec and setsid, and shows in `/proc`. The tag also lets the engine find the processes of a guard
that was killed.

For the case where engine and guard die together, the guard holds both ends of one pipe for each command, each set to
send SIGKILL to the command's group when the other closes. The kernel does that however the guard dies, and the command
inherits no descriptor for it.

Three details came from asking what a command would see:

- A shell dies on SIGTERM at once. Had the usual rule applied, that what a command leaves is killed when it exits, its
  program would have had no grace period. So a tree that is being stopped keeps its grace until all of it is gone.
- A dying engine closes its pipes a moment before the guard can act. A deploy step would take that for the end of its
  input. So the guard holds a copy of each input's writing end, until the engine says that the stream has ended.
- A script that was just written can't be run while a process that another thread is starting still holds a copy of its
  descriptor. Retrying the start wouldn't help a script that a shell runs, so laying out waits on a file lock instead.

## Numbers

From `examples/measure.rs` in the `commands` crate, on 32 shared cores with a load average of 7 to 12. Running `true`
took 1.5 to 2.6 ms over twelve runs. With 300 commands the engine grew by 2.9 MiB, and the guard peaked at 3.1 MiB.

Pipe sizes were tried in turn, three times each, with 4 GiB through `cat`:

| Pipe | GB/s |
|---|---|
| A shell's pipeline | 0.97, 1.02, 0.84 |
| 64 KiB, the default | 0.64, 0.64, 0.64 |
| 256 KiB | 2.08, 2.49, 1.95 |
| 512 KiB | 2.52, 1.85, 2.89 |
| 1 MiB | 1.77, 2.07, 2.37 |

With default pipes the runner is slower than a shell. Above 256 KiB the differences are within the noise. Linux gives a
user 64 MiB of pipes by default, so a pipe grows to 512 KiB only after carrying 1 MiB, and at most 16 do in one engine.
`vmsplice` would save a copy, but wasn't tried: a command that splices its input onwards keeps referring to the pages
after the engine has reused them.
