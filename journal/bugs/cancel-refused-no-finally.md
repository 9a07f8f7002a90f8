# cancel-refused-no-finally

Status: fixed

Found by a model, testing state.

**How it showed.** After a root is killed and a source is edited (or a new run has written the outputs), `cancel` is
refused, so nothing can ever run the run's `finally`.

**Cause.** `cancel` opened the store as `resume` does, so any refusal came before `finally`.

**Fix.** `Store::open_to_end` only fences. If a commit is unfinished, that root journals none of the engine's records,
so that the commit can still be finished or revoked.

**Test.** `a_run_that_cannot_be_resumed_can_still_be_cancelled`, in `crates/cli/tests/runs/saving/reopening.rs`.

**Cost.** Files that were acknowledged and not yet named stay staged after `cancel`, until a `resume`.
