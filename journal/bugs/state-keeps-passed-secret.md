# state-keeps-passed-secret

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** One command writes the run's secret into a settings file for the next. No sink saves that file, but the
  journal has the secret in plain text, and keeps it after the run has succeeded.
- **Cause.** A finished step's checkpoint holds each small output whole, and the journal outlasted the run.
- **Fix.** When a run with secrets succeeds, one compaction replaces all of the core's records by a record of the success. In
  a bucket that removes the older objects, and it comes before the note of success, so a root that dies meanwhile has a
  successor that finishes it.
- **Test.** `access::a_secret_that_a_command_passed_on_leaves_the_state_when_the_run_succeeds`, in
  `crates/cli/tests/service`.
- **Cost.** A compaction at the end of each run that has secrets. Not timed.
