# sh-killed-job-leaves-sleep

Status: fixed

- **Found by** a model.
- **How it showed.** A script that stops its heartbeat loop or watchdog with `kill $!` fails if its stdout is read, since the
  `sleep` of that job is left.
- **Cause.** The orphaned `sleep` held `stdout`, so it was awaited as a job.
- **Fix.** A `sleep` with no parent or child left is no job, since nothing follows it.
- **Test.** `the_sleep_of_a_killed_job_is_not_waited_for`, in `crates/commands`.
- **Cost.** None.
