# default-csv-drops-rows

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** A row of one `""` was dropped, and a last row that was cut off was filled up.
- **Cause:** Any row with no filled cell was left out, and any short row completed.
- **Fix:** A row with a quoted cell is a row. A short last row with no line end fails, where a header says how long rows are.
- **Test:** `a_quoted_empty_cell_is_a_row_and_a_cut_off_row_fails` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** A new refusal, which spares stored runs.
