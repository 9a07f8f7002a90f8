# cancel-misses-death-while-waiting

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** If the root was killed while `cancel` waited, it exited with 0 and `finally` never ran.
- **Cause:** It didn't look at how the run had ended.
- **Fix:** It winds an interrupted run up, and says so if the run ended otherwise first.
- **Test:** `a_cancel_whose_root_is_killed_meanwhile_runs_finally` (crates/cli/tests/service/endings.rs).
- **Cost:** None; speed not measured.
