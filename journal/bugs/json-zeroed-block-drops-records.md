# json-zeroed-block-drops-records

Status: fixed

- **Found by:** a model, testing formats.
- **How it showed:** A block of a file of JSON lines is zeroed, as after a crash. If it starts and ends inside the text of a
  field that the type lacks, `parse_json` drops the records in between and splices two others into one, with exit 0.
- **Cause:** Any byte was accepted in a value that is passed over, and in a name.
- **Fix:** A zero byte fails wherever it stands.
- **Test:** `zeros_in_a_field_that_is_passed_over_hide_no_records` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** Speed not measured.
