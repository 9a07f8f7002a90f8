# quota-hides-full-capacity

Status: fixed

Found by a model, testing stress.

**How it showed.** A request that first waited for a --quota, and then only for --capacity, is never made room for: the
run ends as no_engine.

**Cause.** The orchestrator said only once what blocked a request, and the broker heard it only once.

**Fix.** It is said, and heard, again whenever that changes.

**Test.** `a_run_hears_when_the_capacity_blocks_in_place_of_a_quota`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** `queued` can come more than once for a request.
