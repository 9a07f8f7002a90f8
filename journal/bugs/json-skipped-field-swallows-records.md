# json-skipped-field-swallows-records

Status: fixed

- **Found by** a model, testing 0.3.0.
- **How it showed.** Two writers append to one file of JSON lines, and the second's records land inside a list of the
  first's. That is no JSON. But if the list is in a field that the type lacks, `parse_json` passes over those whole records
  with it. Exit 0.
- **Cause.** In a value that is passed over, the scanner only counted brackets.
- **Fix.** It checks the order of the tokens there, and that brackets match.
- **Test.** `damage::a_field_that_is_passed_over_swallows_no_record`, in `crates/builtins/tests`.
- **Cost.** Such a value may nest 32,768 deep. Not timed.
