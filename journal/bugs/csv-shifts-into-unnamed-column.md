# csv-shifts-into-unnamed-column

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** Under the heading `a,b,`, the row `Smith, J,z` gave `b` as ` J`, and dropped `z`.
- **Cause.** The empty last cell of the heading counted as a column.
- **Fix.** A cell after the last named column fails the run, unless the call has `ragged: true`.
- **Test.** `damage::a_row_of_another_width_than_its_heading_needs_ragged`, in `crates/builtins/tests`.
- **Cost.** None.
