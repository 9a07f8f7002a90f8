# default-after-false-deploys

Status: fixed

- **Found by:** a model, testing other testers' leads. A model worked on the fix.
- **How it showed:** `after: [tests.ok]` let a broken build be released and deployed.
- **Cause:** `after` waits for a block, whatever it holds.
- **Fix:** A sink and a `once` command refuse a `Bool` there, or a bundle that holds one, as a `try`'s does.
- **Test:** `a_bool_is_no_gate_for_what_cannot_be_undone` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs.
