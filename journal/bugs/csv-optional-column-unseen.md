# csv-optional-column-unseen

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** An optional column was read as `none` throughout, if its name had a no-break space or quotes after a
  space.
- **Cause:** Only case and encoding made a name a near miss.
- **Fix:** So does any name with the same letters and digits.
- **Test:** `an_optional_column_with_other_spaces_or_quotes_is_not_taken_for_absent`
  (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** A new refusal, which spares stored runs.
