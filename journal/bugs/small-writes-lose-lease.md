# small-writes-lose-lease

Status: fixed

Found by a model, testing the data path.

**How it showed.** A command that printed in small writes, faster than its link, lost its engine every lease until the
run failed.

**Cause.** Batches under 16 KiB took the control pipe, unthrottled, and megabytes of them queued in front of the lease.

**Fix.** Asks and grants have a pipe of their own, which the child opens with its first ask. Small batches take the
control pipe only while under 64 KiB wait there, and otherwise are throttled as bulk.

**Test.** `a_lease_does_not_wait_behind_small_writes`, in `crates/cli/tests/runs/faults/overload.rs`.

**Cost.** One more connection between each parent and child, and a changed protocol. Speed not measured.
