# sh-wait-misses-kill-by-variable

Status: fixed

- **Found by** a model, testing the fix of sh-wait-misses-trapped-kill.
- **How it showed.** A script stops its own job with `$KILL $!`, where that is `/bin/kill`, or with `env -u NAME kill`. The
  `wait` that follows fails the step. Write `wait $job || true`.
- **Promise.** CMD-1.
- **Fix.** [The rule for scripts](../rule-scripts.md). The manual's list of what excuses a job is closed, and the failing `wait` says what to write.
