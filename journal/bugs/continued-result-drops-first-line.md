# continued-result-drops-first-line

Status: fixed

- **Found by:** a model.
- **How it showed:** If a block's result is split over two lines, as `paid` and then `-refund` or as two strings, the first line
  is dropped, with exit 0.
- **Cause:** Only an unused continuation was refused, and not an unused line above one.
- **Fix:** A statement that only computes is refused if the next starts as a continuation would, unless it may be a check. A
  number is refused before a line that starts with `-` even then.
- **Test:** `the_first_line_of_a_result_is_not_dropped` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
