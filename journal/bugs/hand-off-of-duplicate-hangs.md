# hand-off-of-duplicate-hangs

Status: fixed

Found by a model, testing the operator's tools.

**How it showed.** With no fault, `offshoot hand-off` of a `duplicate` command that is already inside a hand-off hangs
the run for ever: the command succeeds, and its output is kept back.

**Cause.** A contender keeps its output back until its own commands have exited, which one that has moved away never
does.

**Fix.** The whole guest moves, as in a drain.

**Test.** `a_command_that_may_be_duplicated_moves_and_finishes`, in `crates/cli/tests/runs/faults/inner_moves.rs`.

**Cost.** More moves than was named, and its reason is given as `drain`.
