# half-empty-scratch-blamed

Status: fixed

- **Found by** a model, testing the fix of [full-scratch-unnoticed](full-scratch-unnoticed.md), which it came with.
- **How it showed.** A command that had used 400 MB of a 1 GiB disk and exited with 1 ended the run as `over_limit`.
- **Cause.** Any fall of half of what was left counted, however long the room then held steady.
- **Fix.** Only the fall just before room was made counts, and only if it is more than what was left. After a pause, under 8
  MiB must be left.
- **Test.** `attempts::forced_ends::a_scratch_disk_that_was_filling_up_is_blamed_though_the_command_says_nothing`, in
  `crates/cli/tests/runs`.
- **Cost.** None.
