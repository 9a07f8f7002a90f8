# small-input-loses-lease

Status: fixed

Found by a model, testing leads.

**How it showed.** The same as [small-writes-lose-lease](small-writes-lose-lease.md), for input.

**Cause.** Small batches queued in front of the grant.

**Fix.** As there.

**Test.** `a_lease_does_not_wait_behind_small_pieces_of_input`, in `crates/cli/tests/runs/faults/overload.rs`.

**Cost.** As there.
