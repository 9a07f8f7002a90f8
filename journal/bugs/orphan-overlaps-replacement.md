# orphan-overlaps-replacement

Status: fixed

Found by a model, testing data path.

**How it showed.** When an engine is given up, the commands below it start again at once, while a cut-off child's lease
and commands still run.

**Cause.** "Told to stop" was taken for "gone". Only `finally` waited for the engines below a lost one, whose leases can
outlast its own.

**Fix.** What an engine stops *remains* until it is known to be gone (`placement/remains.rs`). Commands at an
overlapping path are held meanwhile, and so are hand-offs, whose delegates hold all that is in them. Engines, inputs and
files are still got ready. A pool's engine answers an abort once its commands are gone. For an engine that has left the
tree the root answers (`coordinator/orphans.rs`), once all below it have said so, have exited, or are past their leases.
Holding the assignment of an engine was considered, but misses pools and promoted understudies. See also
[gone-before-its-commands](gone-before-its-commands.md). Not covered: a command that was stopped by its readers isn't
followed once its hand-off has finished.

**Test.** `a_frozen_engine_below_a_killed_one_is_waited_out`, in `crates/cli/tests/runs/faults/overlaps.rs`. The
simulator now fails any seed in which two attempts run at once.

**Cost.** A replacement's commands wait for a round trip at least, for `--grace` if the old attempt is slow to stop, and
for a lease if it can't be heard. The engines' protocol has new messages. Speed not measured.

The second attempt now waits for the zombie's lease, by when the orchestrator has ended the zombie. So
`a_zombie_that_wakes_after_its_parent_died_changes_nothing` freezes the orchestrator meanwhile, and its zombie still wakes only after
the second attempt has written.
