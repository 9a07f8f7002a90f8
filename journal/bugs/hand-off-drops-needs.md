# hand-off-drops-needs

Status: fixed

Found by a model, testing the operator's tools.

**How it showed.** `offshoot hand-off` of a step inside a hand-off moves it to an engine with none of that one's needs:
a command for macOS and a GPU runs on a Linux host with no GPU, and its other output is saved with exit 0.

**Cause.** A scope with no `on` of its own was moved with empty needs.

**Fix.** It takes those of the nearest hand-off around it.

**Test.** `a_step_that_is_moved_by_hand_keeps_the_needs_around_it`, in `crates/cli/tests/orchestrator.rs`.

**Cost.** Such a move waits for a second engine of that kind.
