# continued-line-dropped

Status: fixed

- **Found by:** a model.
- **How it showed:** A `let` goes on in a second line, which is `-refund` or a second string. That line is taken for a statement,
  and its value is dropped with no word, so the run saves a wrong value and exits with 0.
- **Cause:** A dropped value was refused only if it was a `Bool`.
- **Fix:** A stray line that starts like the rest of an expression, and only computes, is refused. A comparison in a `try` is
  `try-drops-comparison`.
- **Test:** `a_line_that_was_meant_to_go_on_is_not_dropped` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
