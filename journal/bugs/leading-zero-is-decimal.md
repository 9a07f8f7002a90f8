# leading-zero-is-decimal

Status: fixed

- **Found by:** a model.
- **How it showed:** `0600` is accepted, and means six hundred. So a filter that should hold back private files lets all through,
  and the run exits with 0.
- **Cause:** All that had no prefix was read as decimal.
- **Fix:** A literal or a parameter with a leading zero is refused if it would be another number in octal.
- **Test:** `a_number_that_looks_octal_is_refused` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
