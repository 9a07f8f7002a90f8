# csv-extra-cell-shifts-row

Status: fixed

- **Found by:** a model, testing with public reports of similar faults. A model worked on the fix.
- **How it showed:** An unquoted comma shifted a row's values, if its last cell was empty.
- **Cause:** Cells were counted only up to the last filled one.
- **Fix:** One spare cell is taken only if every row has it.
- **Test:** `a_spare_cell_is_taken_only_if_every_row_has_it` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** A new refusal, which spares stored runs. Speed not measured.
