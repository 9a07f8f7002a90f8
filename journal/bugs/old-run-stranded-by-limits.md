# old-run-stranded-by-limits

Status: fixed

- **Found by:** a model, testing images and limits.
- **How it showed:** A run of 0.2.0 whose command took more than its `memory` resumed and ended as `over_limit`. Then 0.2.0 couldn't read it.
- **Cause:** Limits weren't on the list of what has changed.
- **Fix:** A run from before 0.3.0 that gives `memory` or `disk` is refused unchanged.
- **Test:** `a_run_from_before_limits_is_left_to_its_release` (crates/cli/tests/runs/limits/commands.rs).
- **Cost:** None. Speed not measured.
