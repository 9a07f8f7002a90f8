# json-flattens-nested-option

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `some(none)` came back from `to_json` and `parse_json` as `none`.
- **Cause:** JSON has one `null`.
- **Fix:** Both built-ins refuse a type with an option directly inside an option.
- **Test:** `an_option_of_an_option_has_no_json` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs.
