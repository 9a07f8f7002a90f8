# lambda-unused-chain-skipped

Status: fixed

- **Found by:** a model.
- **How it showed:** In a lambda, a `let` that would fail is skipped if only another unused `let` reads it, and the run exits
  with 0.
- **Cause:** An unused `let` was computed only if its own expression could fail.
- **Fix:** It is also computed if a `let` that it reads could.
- **Test:** `a_let_that_only_an_unused_one_reads_is_computed_in_a_lambda` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** None.
