# outage-drops-finally

Status: fixed

- **Found by:** a model, testing the service. A model worked on the fix.
- **How it showed:** A cancelled run's `finally` was given up when the store was away for a lease while it ran.
- **Cause:** A root that only winds a run up was replaced only if it left an ending with a cause. One that loses touch, or
  is killed, leaves none.
- **Fix:** It is replaced like any other root, up to `--resumes` times, once the store answers.
- **Test:** `a_root_that_dies_as_it_winds_a_run_up_is_replaced` (crates/cli/tests/service/endings.rs).
- **Cost:** None; speed not measured.
