# csv-single-row-shifts

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** The only row of a CSV has an unquoted comma and an empty last cell. Its values land in the wrong
  columns, with exit 0.
- **Cause.** A spare empty cell in every row was taken for a closing separator.
- **Fix.** A row has as many cells as the heading, unless the call has `ragged: true`. A run that an earlier release began is
  read as before.
- **Test.** `damage::a_row_of_another_width_than_its_heading_needs_ragged`, in `crates/builtins/tests`.
- **Cost.** Files from exporters that leave out or add a last cell need the option.
