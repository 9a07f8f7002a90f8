# fraction-read-as-int

Status: fixed

- **Found by:** a model, testing data formats. A model worked on the fix.
- **How it showed:** `0.999999999999999999` was read as the `Int` 1.
- **Cause:** Wholeness was judged after rounding to a double.
- **Fix:** It is judged from the digits. JSON is read a second time for that, only if an `Int` was written with a point or an
  exponent.
- **Test:** `a_fraction_that_a_double_loses_is_no_whole_number` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** A new refusal, which spares stored runs. Speed not measured.
