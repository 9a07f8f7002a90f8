# cancel-eats-stdout

Status: fixed

Found by a model, testing state.

**How it showed.** `offshoot cancel` of a killed root prints the run's acknowledged stdout on its own standard output,
and `resume` then skips those bytes.

**Cause.** The root that `cancel` starts took the printer over, and drained it.

**Fix.** As in [cancel-refused-no-finally](cancel-refused-no-finally.md): that root has no printer of `main`'s.

**Test.** `cancel_leaves_what_is_unprinted_for_resume`, in `crates/cli/tests/runs/saving/reopening.rs`.

**Cost.** None.
