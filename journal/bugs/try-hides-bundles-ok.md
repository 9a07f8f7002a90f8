# try-hides-bundles-ok

Status: fixed

- **Found by:** a model.
- **How it showed:** A treatment gives `(log, ok)`, with `ok` false if its tests fail. With `try` around the call, `tests.log`
  still gives the treatment's part, but `tests.ok` silently becomes the `try`'s own, which is true. So failed tests are deployed.
  Exit 0.
- **Cause:** On a clash the bundle moved under `value`, whose other parts were still found.
- **Fix:** The clash is refused.
- **Test:** `a_try_hides_no_part_of_its_result` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
