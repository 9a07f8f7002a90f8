# sh-jobs-half-wrapped

Status: fixed

- **Found by** a model.
- **How it showed.** In an `sh` that kills its jobs, `wait` gives 141 for a stage that only lost its reader.
- **Cause.** The stages of jobs had no wrappers there, so that signals would reach them.
- **Fix.** Their wrappers pass signals on, and the guard leaves those wrappers out when it stops a command. What is left is
  [sh-sigkill-unwraps-jobs](sh-sigkill-unwraps-jobs.md).
- **Test.** `wait_reports_each_failure_that_the_script_has_neither_caused_nor_seen`, in `crates/commands`.
- **Cost.** In such a script, a signal that someone else sends to the whole group reaches those programs twice.
