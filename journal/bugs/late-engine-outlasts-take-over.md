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

**Tests.** `an_engine_that_starts_late_stops_before_another_root_could_start_commands`, in `crates/core/src/placement/lease/tests.rs`, and
`an_engine_that_starts_after_its_root_was_replaced_stops_before_the_next_attempt`, in `crates/cli/tests/runs/faults/orphans.rs`. The second
needs an engine to start within a quarter of a lease. On a machine too busy for that, it passes without showing anything.

**Cost.** None that stood out from the noise. Six runs of 96 engines, four deep on one shared core, lost 879 engines before and 875 after
with a lease of 300 ms. With 1 s they lost 85 (0 to 34 a run) and 121 (2 to 32). All succeeded.
