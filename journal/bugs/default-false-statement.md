# default-false-statement

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `digest == expected` as a statement was thrown away, and a wrong checksum gave exit 0.
- **Cause:** The checker dropped any statement's value.
- **Fix:** A statement that is a comparison, a `!`, or a plain function that gives a `Bool` is refused, and so is `&&` or
  `||` that ends in a comparison.
- **Test:** `a_comparison_whose_value_is_dropped_is_refused` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs.
