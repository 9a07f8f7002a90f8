# shutdown-runs-finally-early

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** SIGTERM to a served root ran `finally("cancelled")`, and the service then resumed a run whose clean-up
  was done.
- **Cause:** The root took every stop for a cancel, and only the service knew better, afterwards.
- **Fix:** The service cancels only by a request of its own. Before `finally` could start, a served root decides whether it
  was merely interrupted: stopped by anything else, by its full disk or by an outage. If so it skips `finally`, and saves
  the `cause` with its ending. One table in the supervisor acts on that. A run whose replacement root is refused now gets
  its `finally` too.
- **Test:** `a_root_that_is_stopped_by_anything_but_its_service_leaves_finally_to_the_runs_true_end`,
  `a_run_whose_resume_is_refused_after_a_death_still_runs_finally` (crates/cli/tests/service/interruptions.rs).
- **Cost:** `outcome.json` has two optional fields, and is still version 1.
