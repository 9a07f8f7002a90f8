# late-engine-outlasts-take-over

Status: fixed

Found by a model, on real processes. It is what remains of [replaced-root-renews-leases](replaced-root-renews-leases.md).

**How it shows.** A `resume` takes a run in object storage over from a live root. An engine of a separate orchestrator starts before the
old root has seen the fence, and is given a command. That overlaps its next attempt, by as long as the engine started after the fence:
up to a quarter of a lease, or more if the store is slow. The old root acknowledges nothing.

**Cause.** An engine's first lease counts from its own start, and is granted by nobody. The successor waits one lease from its fence.

**Fix.** The lease that an engine starts with only says how long it waits for a parent, and its guard never hears of it. The first grant
replaces it, even if that is shorter. The adoption, which comes before any work, carries such a grant. It counts from the engine's
start, and like any other never outlasts the parent's own lease.

**Rejected.** Having the successor wait two leases would slow every take-over. Holding commands until an ask is answered would add a
message to the path of every engine's first command.

**Test.** `an_engine_that_starts_late_stops_before_another_root_could_start_commands`, in `crates/core/src/placement/lease.rs`. The case on real
processes needs an engine to start within a quarter of a lease, which a busy machine can't promise, so it isn't kept.
