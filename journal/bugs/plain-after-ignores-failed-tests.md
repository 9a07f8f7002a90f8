# plain-after-ignores-failed-tests

Status: fixed

- **Found by:** a model.
- **How it showed:** A deployment is `after:` tests whose failure a `try` has caught. With `once: true` that program is refused.
  Without it, the broken build is deployed, with exit 0.
- **Cause:** `after` was checked only for sinks and for `once` and `live` commands.
- **Fix:** It is checked for every command. The manual's clean-up waits for `failures`.
- **Test:** `a_bool_is_no_gate_for_what_cannot_be_undone` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs.
