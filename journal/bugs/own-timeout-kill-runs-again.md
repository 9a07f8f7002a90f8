# own-timeout-kill-runs-again

Status: fixed

- **Found by** a model.
- **How it showed.** A test that its own `timeout -k` has to kill is taken for a lost attempt. It runs again with no `retries`, so
  a hang passes, and `try` can't catch one that repeats.
- **Cause.** Any SIGKILL of the first process was a loss, and `timeout` kills itself with its group.
- **Fix.** Before it reaps a killed `timeout`, the guard reads its signal mask, which shows whether it died in its handler of
  SIGALRM. That is status 137. A kill from outside, of it or its child, is still a loss. What is left is
  [self-kill-runs-again](self-kill-runs-again.md).
- **Test.** `the_kill_with_which_timeout_ends_itself_is_a_status`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
