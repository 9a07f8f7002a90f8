# late-engine-outlasts-take-over

Status: open

Found by a model, on real processes. It is what remains of [replaced-root-renews-leases](replaced-root-renews-leases.md).

**How it shows.** A `resume` takes a run in object storage over from a live root. An engine of a separate orchestrator starts before the
old root has seen the fence, and is given a command. That overlaps its next attempt, by as long as the engine started after the fence:
up to a quarter of a lease, or more if the store is slow. The old root acknowledges nothing.

**Cause.** An engine's first lease counts from its own start, and is granted by nobody. The successor waits one lease from its fence.

**Not tried.** The successor could wait two leases, which would slow every take-over. Or an engine could start no command until its first
grant, and then keep to that.
