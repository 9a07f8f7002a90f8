# try-drops-comparison

Status: fixed

- **Found by:** a model.
- **How it showed:** `try { a == b }` is accepted with its `value` unread, and has `ok` though the two differ.
- **Cause:** A `try`'s last expression counted as used.
- **Fix:** If nothing reads the `value`, that expression is judged as a statement is (crates/lang/src/check/dropped.rs).
- **Test:** `a_try_drops_no_comparison` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
