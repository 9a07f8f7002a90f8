# hand-off-ends-run-at-capacity

Status: fixed

Found by a model, testing record.

**How it showed.** `offshoot hand-off` of a subgraph that has hand-offs of its own is accepted although no place is left
below it, and the run then ends as no_engine.

**Cause.** A moved scope adds a level to the tree, and its engine became essential.

**Fix.** If it has hand-offs of its own, its engine stays optional. When that is lost or given back, the scope runs on
its parent again.

**Test.** `work_that_was_moved_by_hand_returns_if_its_child_has_no_place`, in `crates/cli/tests/runs/limits/scarce.rs`.

**Cost.** Such a move is undone by a loss too.
