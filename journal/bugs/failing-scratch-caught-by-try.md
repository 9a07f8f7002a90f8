# failing-scratch-caught-by-try

Status: fixed

- **Found by** a model, testing commands.
- **How it showed.** `try` caught a command that had failed because its scratch disk had died.
- **Cause.** The probe's error counted only if it said that the disk was full or read-only.
- **Fix.** Any error counts that the command can't have caused, by the rule that its other files go by, unless it is a
  shortage of descriptors or memory.
- **Test.** `attempts::forced_ends::a_scratch_disk_that_has_died_is_blamed`, in `crates/cli/tests/runs`.
- **Cost.** None.
