# shutdown-exit-zero-is-result

Status: limit

- **Found by** a model.
- **How it showed.** A shutdown signals a command half a second before its guard and engine. The command exits with 0 on
  SIGTERM, and its cut output is saved and cached.
- **Likely cause.** crates/commands/src/guard/server.rs:31. Only a death by SIGTERM is held back for the guard's own signal,
  and only for 0.3 s.
- **Elsewhere.** any outside SIGTERM to such a command alone.
- **Tried.** Comparing what a parent sees of `exit 0` with and without a handled SIGTERM, on Linux. The answer of `waitid`, the
  pending signals in `/proc` and `ru_nsignals` are the same.
- **A fix to try.** no whole fix is possible without tracing the command's signals, since its exit looks like any other. It
  can be narrowed: drop a result that is neither acknowledged nor cached if the guard is signalled soon after, at the cost of
  a wait.
- **Why it stays.** The command itself reported success for cut work, and no timer could tell that from whole work.
- **Offered.** The units in `deploy/systemd` signal only the agent.
