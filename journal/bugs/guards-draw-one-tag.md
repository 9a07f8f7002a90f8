# guards-draw-one-tag

Status: fixed

- **Found by** the history check, once, in a run with no fault.
- **How it showed.** A command failed with "its cgroup could not be used: File exists". Four engines had started together.
- **Cause.** It is inferred, and wasn't reproduced. A guard's tags name its cgroups, and came from `fastrand`, whose seed is
  only the clock and the thread's number. Two guards with the same tags could also kill each other's commands.
- **Tried.** The first guess was a race with the removal of abandoned groups. A model of that on the same kernel lost its
  group 3,202 times, and never met this error.
- **Fix.** Tags, and the ids of runs, writers and attempts, come from the system's generator.
- **Test.** None of its own: it needs two processes that read the same nanosecond.
- **Cost.** One system call for each id.
