# restart-overlaps-stopping-command

Status: fixed

Found by a model, testing data path.

**How it showed.** After a drain or a rollback, a command starts again while its stopped attempt is still in its grace,
even with width, size and slots of 1.

**Cause.** A stopped command was remembered only for `finally`, so a move or a rollback started the next attempt within
its grace.

**Fix.** As in [orphan-overlaps-replacement](orphan-overlaps-replacement.md).

**Test.** `a_drained_command_is_gone_first`, `a_command_that_is_moved_off_the_root_is_gone_first` and
`a_command_that_is_taken_back_is_gone_first`, in `crates/cli/tests/runs/faults/overlaps.rs`.

**Cost.** The next attempt waits for up to `--grace`.
