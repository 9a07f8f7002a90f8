# sh-jobs-half-wrapped

Status: open

- **Found by** a model, as what remains after the fix of [sh-kill-misses-pipeline](sh-kill-misses-pipeline.md).
- **How it showed.** In a script that kills its jobs, `wait` gives 141 for a stage that lost its reader. And a `kill %1` in
  a sourced file reaches only the wrappers of a pipeline that other text has started.
- **Cause.** A stage is either wrapped, which forgives SIGPIPE, or is the process that a signal to its job reaches.
- **Tried.** A script that kills its jobs now reaches those of the text that it includes, which it didn't. Having wrappers
  pass signals on was rejected: a signal to the whole group would come twice, and SIGKILL not at all. A `kill` function that
  looks for the wrapper's child races with the start of the job.
  Forgiving 141 in `wait` would hide an earlier stage's failure, since bash keeps only the last one's status. Wrapping a
  job that comes after the last `kill` in the text misses traps, loops and functions.
- **Test.** `attempts::scripts::a_script_can_signal_a_job_that_included_text_has_started`, in `crates/cli/tests/runs`. It
  covers the part that is mended.
  The rest is `checks/open-bugs/tests/sh-jobs-half-wrapped`, which is expected to fail.
- **Cost.** None.
