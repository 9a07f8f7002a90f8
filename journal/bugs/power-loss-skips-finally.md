# power-loss-skips-finally

Status: fixed

- **Found by:** a model, testing state. A model worked on the fix.
- **How it showed:** After a power loss early in a resume, `cancel` found nothing to cancel.
- **Cause:** Neither the removal of the old ending nor the log's name was synced.
- **Fix:** The folder is synced before anything starts, and so is the journal of a program with a `finally`.
- **Test:** `a_resume_makes_the_removal_of_the_last_ending_durable_before_any_command_starts`
  (crates/cli/tests/service/endings.rs).
- **Cost:** Such runs wait for a few syncs as they start; speed not measured.
