# csv-pads-short-row

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** A row of a CSV file lacks its middle cell. `parse_csv` gives its last cell to the middle column, and
  exits with 0. A row with a cell too many fails.
- **Cause.** A short row was refused only if it had no line end.
- **Fix.** A row has as many cells as the heading, unless the call has `ragged: true`. A run that an earlier release began is
  read as before.
- **Test.** `damage::a_row_of_another_width_than_its_heading_needs_ragged`, in `crates/builtins/tests`.
- **Cost.** Files from exporters that leave out or add a last cell need the option.
