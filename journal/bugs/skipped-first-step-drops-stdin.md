# skipped-first-step-drops-stdin

Status: fixed

- **Found by:** a model.
- **How it showed:** If the first of `steps` is skipped by its `if`, the piped input is thrown away. The step that runs in its
  place sees a clean, empty input, and its empty result replaces the output with exit 0.
- **Cause:** The feeds went to step 0, and were closed if it was skipped.
- **Fix:** They go to the first step that runs. A first step that runs and reads nothing is `later-step-sees-empty-input`.
- **Test:** `the_first_step_that_runs_gets_the_input` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** None.
