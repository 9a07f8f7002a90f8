# outside-kill-is-a-result

Status: fixed

- **Found by** a model.
- **How it showed.** A command whose cgroup was killed from outside ended with status 137, which `try` and `check: false` took as its result.
- **Cause.** The guard folded the signal into a status.
- **Fix.** A SIGKILL of the command's own process that the guard didn't send loses the attempt. The system doesn't say who sent it, so a
  command that kills itself is treated alike, and the fifth fails the run. An exit code of 137 stays a result: taking it for a kill would be a guess.
- **Test.** `a_sigkill_is_never_a_result`, in `crates/cli/tests/runs`.
- **Cost.** A command that ends with `timeout -s KILL` needs a shell to outlive it.
