# sh-sigkill-unwraps-jobs

Status: fixed

- **Found by** a model, as what remains of [sh-wait-misses-failed-pipeline](sh-wait-misses-failed-pipeline.md).
- **How it showed.** In an `sh` that kills its jobs by `%` or `jobs` and also sends SIGKILL or SIGSTOP, a late `wait` misses the
  failure of a background pipeline's earlier stage.
- **Fix.** [The rule for scripts](../rule-scripts.md). The compiler refuses a background pipeline beside such a `kill`.
