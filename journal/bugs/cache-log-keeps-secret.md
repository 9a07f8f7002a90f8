# cache-log-keeps-secret

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** A cached log held a secret that the run's own log hid, and a later run printed it.
- **Cause.** The cache was given the log before the root's masking.
- **Fix.** The cache masks each log with all of the run's secrets as it comes, before it is cut to its limit (`cache/src/watch.rs`).
- **Test.** `a_cached_log_hides_all_of_the_runs_secrets` in
  `crates/cli/tests/runs/contract/attempts_remembered.rs`.
- **Cost.** A cached command's log is masked twice. Old entries are never read, but stay until they are trimmed or deleted.
