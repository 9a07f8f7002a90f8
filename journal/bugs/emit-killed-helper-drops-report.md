# emit-killed-helper-drops-report

Status: fixed

- **Found by** a model, testing the fix of [emit-gives-file-of-hidden-kill](emit-gives-file-of-hidden-kill.md), which it
  came with.
- **How it showed.** Parallel tests that killed their own helper lost their whole `emit` reports if the command then
  failed.
- **Cause.** The kill of any process that had a file open counted, and the helper had inherited it.
- **Fix.** Only the topmost processes that have it open are followed, and all of those must have been killed, or have
  exited as a shell does whose program was.
- **Test.** `attempts::emitted::a_killed_helper_casts_no_doubt_on_a_file_that_its_job_has_finished`, in
  `crates/cli/tests/runs`.
- **Cost.** A few bytes for each file that was open beside a later one, until its step ends.
