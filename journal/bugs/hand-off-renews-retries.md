# hand-off-renews-retries

Status: fixed

- **Found by:** a model, as a tester of the fix of [loss-renews-retries](loss-renews-retries.md). A model worked on the fix.
- **How it showed:** `offshoot hand-off` of a step with no `on` gave its command all of its `retries` again.
- **Cause:** Only a scope that already ran elsewhere kept the count.
- **Fix:** Every scope around the command does.
- **Test:** `a_step_that_is_moved_off_the_root_keeps_its_count_of_retries` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** None.
