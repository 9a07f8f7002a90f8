# csv-spaces-line-is-row

Status: fixed

- **Found by** a model, with files as people type them.
- **How it showed.** A line of spaces became a row.
- **Cause.** Only lines with no bytes, or only separators, were left out.
- **Fix.** A line of spaces and tabs is an empty line, also before the header.
- **Test.** `a_csv_line_of_spaces_is_empty_and_a_csv_without_a_header_is_refused`, in
  `crates/cli/tests/runs/meanings/data.rs`.
- **Cost.** A table of one column must quote a cell that has only spaces.
