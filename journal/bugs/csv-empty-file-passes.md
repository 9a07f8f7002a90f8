# csv-empty-file-passes

Status: fixed

- **Found by** a model, with files as people save them.
- **How it showed.** A file of no bytes, as a failed export leaves, was a table with no rows.
- **Cause.** Columns were checked only when a header came.
- **Fix.** If the rows are records, an input that ends without a header fails. `parse_csv<List<String>>` expects none.
- **Test.** `a_csv_line_of_spaces_is_empty_and_a_csv_without_a_header_is_refused`, in
  `crates/cli/tests/runs/meanings/data.rs`.
- **Cost.** A tool that prints nothing for no rows must be made to print its header.
