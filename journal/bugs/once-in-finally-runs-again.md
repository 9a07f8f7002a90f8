# once-in-finally-runs-again

Status: fixed

- **Found by:** a model, testing recovery. A model worked on the fix.
- **How it showed:** A `once` command in `finally` ran again on `resume`.
- **Cause:** `finally` runs anew under each root, and so do its claims.
- **Fix:** The checker refuses `once` and `live` commands that `finally` can reach, as it does sinks.
- **Test:** `finally_holds_nothing_that_must_run_only_once` (crates/cli/tests/runs/meanings/checks.rs).
- **Cost:** A new refusal, which spares stored runs.
