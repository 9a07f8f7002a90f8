# short-spool-ends-no-engine

Status: fixed

Found by a model, testing stress.

**How it showed.** With too little capacity and too little spool, a pipeline stands still for its whole deadline and
ends as no_engine, not over_limit.

**Cause.** An engine that couldn't take in its child's output never told the root.

**Fix.** It says so with each beat, and a deadline that passes meanwhile ends the run as `over_limit`.

**Test.** `a_spool_that_cannot_stand_in_for_an_engine_is_named`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** The run still waits out its deadline, since another run may free a place.
