# replaced-root-renews-leases

Status: fixed

Found by a model, on real processes.

**How it showed.** A `resume` took a run in object storage over from a live root, whose engines came from a separate orchestrator.
With a lease of 10 s and no other fault, two attempts at a command ran together for 1.8 s. With the old root's core and
its watch held up, they still did after 12 s.

**Cause.** The successor waits one lease from its fence. The old root granted whole leases until it saw that fence, which is a quarter
of a lease later, or more. Its watch awaited the store's answer without holding up the lease thread, so a stuck watch stopped nothing.

**Fix.** Such a root has a lease of its own, counted from when it last knew the run to be its own, and no grant outlasts that. Like any
parent, it answers its children again when that gets longer. Having the successor wait two leases would have slowed every take-over.

**Test.** `the_engines_of_a_replaced_root_stop_before_its_successor_starts_commands`, in `crates/cli/tests/runs/faults/orphans.rs`.
