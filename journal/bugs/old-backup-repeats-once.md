# old-backup-repeats-once

Status: fixed

- **Found by:** a model, from a gap that the fix of [restored-state-repeats-once](restored-state-repeats-once.md) left.
- **How it showed:** A backup of a state folder that an earlier release had left was restored, and `resume` ran a `once` command
  again.
- **Cause:** Such a state has no seal, and was trusted.
- **Fix:** Every release makes `lock` just before it dates the run. A local state with no seal is a copy if that file was born
  over a second later. For a restore that keeps the file, see [unsealed-restore-repeats-once](unsealed-restore-repeats-once.md).
- **Test:** `a_copy_of_a_state_that_an_earlier_release_left_is_told_from_the_state_itself`
  (crates/storage/tests/local/copies.rs).
- **Cost:** Such a run needs `--again` too if it was moved to another file system, if its `lock` was removed, or if its disk's
  clock is over a second ahead. Where files have no time of birth, a new owner or mode does that as well.

[The rule for restores](../rule-restores.md) has since replaced that fix and its test.
