# replaced-roots-command-overlaps

Status: open
Class: B
Group: 10
Summary: A command on the root itself, even a `live` one, can run beside its next attempt when the root is replaced while it lives. That lasts for up to a lease if the run never asked for an engine. A replaced root that wakes also starts such a command again for a moment.

- **Found by** [a check of take-overs](../promise-check-of-take-overs.md). It is older than pulses. No `once` command repeated.
- **How it shows.** With roots on hosts, cut a host off from the replicas and the bucket while a run with no `on` is at work. The attempts overlap by
  1 to 3.5 s of a 10 s lease, and by 5 to 6 s if the root freezes meanwhile. Or pause the host until the run has a new root: on waking, the old one finds its
  command lost, and starts attempt 2 about 0.1 s before it sees the fence. docs/operating.md and docs/live.md say that attempts never overlap.
- **Cause.** A successor waits only if the journal has `Entry::Orphans`, which is written for the first engine. And `Placement::beat` gives the root's guard
  a lease from now, whatever `Leases::hold_run_until` has said.
- **A fix to try.** Journal the lease before the root's first command too. End the guard's lease with the root's own, and hold starts while that is over.
- **Mind.** A guard without a lease refuses starts, and each refusal counts as a loss. So ending its lease alone would fail runs.
