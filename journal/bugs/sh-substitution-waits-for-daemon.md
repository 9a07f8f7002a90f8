# sh-substitution-waits-for-daemon

Status: fixed

- **Found by** a model, testing the fix of [sh-head-passes-failed-check](sh-head-passes-failed-check.md). No release had it.
- **How it showed.** `source <(ssh-agent -s)` hangs, like any `<(...)` that starts a daemon.
- **Cause.** Bash leaves a second descriptor of the pipe to the substitution's relay open. The daemon inherited it, so the
  reader never saw an end.
- **Fix.** That descriptor is closed before the substitution's commands start.
- **Test.** `a_daemon_that_a_substitution_starts_does_not_hold_up_its_reader`, in `crates/commands/src/script/tests.rs`.
- **Cost.** None.
