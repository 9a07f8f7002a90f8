# cut-from-root-hangs

Status: fixed

Found by a model, testing the data path.

**How it showed.** An engine that could reach its parent but not the root kept its lease, and the run hung.

**Cause.** Nothing watched the session with the root.

**Fix.** A pipe is stuck when, for three leases, nothing that it holds has been acknowledged, and either nothing was
heard or two connections in a row fell silent. So is the kept-alive pipe to the root, if nothing is heard for that long.
An engine sends no ask or grant while its session with that peer or with the root is stuck, so the lease runs out and
the work moves.

**Test.** `an_engine_that_reaches_its_parent_but_not_the_root_is_given_up`, in
`crates/cli/tests/runs/faults/overload.rs`.

**Cost.** Such a cut costs four leases, and 30 s at least: see [congestion-called-a-cut](congestion-called-a-cut.md).
