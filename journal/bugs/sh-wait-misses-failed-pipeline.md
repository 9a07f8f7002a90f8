# sh-wait-misses-failed-pipeline

Status: fixed

- **Found by** a model.
- **How it showed.** In `sh`, `wait $pid` gives 0 for a background pipeline whose first stage failed, if that job ended a while
  before the `wait`. A cut output is saved, and a failed test shard passes.
- **Cause.** Bash keeps only the last stage's status of a job that it has cleared away.
- **Fix.** A failed stage leaves a file, which a `wait` function reads. Braces around the job would have changed what `$!` is.
  What is left is [sh-sigkill-unwraps-jobs](sh-sigkill-unwraps-jobs.md).
- **Test.** `wait_reports_each_failure_that_the_script_has_neither_caused_nor_seen`, in `crates/commands`.
- **Cost.** None known. Time was not measured.
