# shutdown-exit-zero-is-result

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** A shutdown signalled a command half a second before its guard. The command exited with 0 on SIGTERM, and its
  cut output was saved and cached.
- **Cause.** Only the guard's own signal voided a result, and the guard is in another cgroup.
- **Fix.** An idle process, `osh-witness`, is born in the cgroup just before the command, with every signal blocked. systemd signals
  a group's processes from the oldest on. The guard reads its pending signals before any result counts: at the end, before early
  output, at a worker's answer and at a checkpoint.
- **Left.** [unwitnessed-exit-zero-is-result](unwitnessed-exit-zero-is-result.md). The first case signalled the command alone,
  which no shutdown does, and is now that entry's test.
- **Cost.** One more process for each command. See [the rule](../rule-whole-results.md).
- **Test.** `a_shutdown_that_has_yet_to_reach_the_guard_voids_what_it_cuts_short`, in `crates/commands`.
