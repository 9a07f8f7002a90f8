# after-expression-not-computed

Status: fixed

- **Found by** a model, while it fixed [refusals-hit-sound-checks](refusals-hit-sound-checks.md).
- **How it showed.** `write(..., after: [unwrap(t.status)])` saved the output of a failed command, with exit 0.
- **Cause.** `after` waited for the blocks that an expression names, and never computed it.
- **Fix.** One that can fail is computed, and its result is waited for. A stored run keeps its plan.
- **Test.** `meanings::checks::what_stands_in_after_is_computed_first`, in `crates/cli/tests/runs`.
- **Cost.** One more step for such an expression.
