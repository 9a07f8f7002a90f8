# large-value-loses-lease

Status: fixed

Found by a model, testing the data path.

**How it showed.** Every engine of a pool lost its lease while it received a 12 MB value over a slow link.

**Cause.** The value is part of the order that starts an item, which is on the control pipe, in front of the grant.

**Fix.** The lease's own pipe of [small-writes-lose-lease](small-writes-lose-lease.md). The order stays on the control
pipe, since later ones rely on its place. It is still unthrottled, so it can fill a router's queue, and one that holds
more than a lease's worth would delay the grant.

**Test.** `a_lease_does_not_wait_behind_a_large_argument`, in `crates/cli/tests/runs/faults/overload.rs`.

**Cost.** As there.
