# full-spool-told-as-no-engine

Status: fixed

Found by a model, testing record.

**How it showed.** With too few engines and too little spool for `stdin()`, the run stands still for the whole deadline
and ends as no_engine, where the manual says over_limit.

**Cause.** A stored source waited for room for as long as any engine was awaited.

**Fix.** Near the deadline, if the run's own engines hold the places and stand still, that wait no longer excuses the
source.

**Test.** `so_is_one_that_cannot_keep_the_input`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** Such a run ends up to 1.4 leases before its deadline.
