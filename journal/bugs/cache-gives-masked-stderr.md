# cache-gives-masked-stderr

Status: fixed

- **Found by** a model, testing the fix of [stderr-keeps-passed-secret](stderr-keeps-passed-secret.md).
- **How it showed.** Through the cache or `--reuse`, a run without a secret got a `stderr` in which another run's secret was
  masked, and the reverse.
- **Cause.** `stderr` depends on all of a run's secrets, which a command's identity left out.
- **Fix.** The identity covers them if `stderr` is read.
- **Test.** `checks/cases/cache-gives-masked-stderr`.
- **Cost.** Such a command runs again when any of its run's secrets changes.
