# json-rounds-durations

Status: fixed

- **Found by:** a model.
- **How it showed:** Long `Duration`s change by nanoseconds through `to_json` and `parse_json`.
- **Cause:** They passed through a double, which holds nanoseconds for some weeks only.
- **Fix:** `parse_json` and `parse_csv` read the digits, and `to_json` writes all of them.
- **Test:** `a_long_duration_keeps_its_nanoseconds` (crates/cli/tests/runs/meanings/data.rs).
- **Cost:** None.
