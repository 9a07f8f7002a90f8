# sh-sigkill-unwraps-jobs

Status: open
Part: 1
Summary: In an `sh` that kills its jobs by `%` or `jobs` and also sends SIGKILL or SIGSTOP, a late `wait` misses the failure of a background pipeline's earlier stage.

- **Found by** a model, as what remains of [sh-wait-misses-failed-pipeline](sh-wait-misses-failed-pipeline.md).
- **How it showed.** In an `sh` that kills its jobs by `%` or `jobs` and also sends SIGKILL or SIGSTOP, a late `wait` misses the
  failure of a background pipeline's earlier stage.
- **Cause.** No wrapper can pass those signals on, so such stages have none. Likewise, a `kill %1` in a sourced file reaches only
  the wrappers of a pipeline that other text has started.
- **Tried.** With wrappers, those signals would leave the programs running.
- **Test.** `checks/open-bugs/tests/sh-sigkill-unwraps-jobs`, which is expected to fail.
- **Cost.** None.
