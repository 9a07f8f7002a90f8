# witness-takes-a-process

Status: open
Class: C
Group: 4
Summary: With cgroup v2, each running command takes one more process than in 0.5.0, so a run that only just fitted a limit on processes may now pass it. One that follows a failure, or a command that took over 8 MiB, also takes 1.5 to 2 ms more of processor time.

- **Found by** a model.
- **How it showed.** As what remains of [witness-slows-short-commands](witness-slows-short-commands.md), which has the counts.
- **Cause.** The witness must be a process in the command's cgroup. A new cgroup needs a new one, and a cgroup isn't used again after
  a failure. Nor is it once its peak of memory would mislead, if version 2 counts that.
- **A fix to try.** Linux 6.12 can reset `memory.peak`, which would let more cgroups be used again.
- **Test.** None, since it is a matter of speed.
