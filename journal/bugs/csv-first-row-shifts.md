# csv-first-row-shifts

Status: fixed

- **Found by** a model, testing the language.
- **How it showed.** An unquoted comma shifted the first row's values, if the second row was the last and had no line end.
- **Cause.** One row was enough to show that all have a spare cell, which a last row may lack along with its line end.
- **Fix.** It takes two. A file whose only row has an empty spare cell is still read as the manual says, since nothing tells
  it from a sound one.
- **Test.** `meanings::data::a_spare_cell_is_taken_only_if_every_row_has_it`, in `crates/cli/tests/runs`.
- **Cost.** A sound file of just that shape is refused, with its row.
