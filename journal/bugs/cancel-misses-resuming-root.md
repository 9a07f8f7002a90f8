# cancel-misses-resuming-root

Status: fixed

- **Found by:** a model, testing state. A model worked on the fix.
- **How it showed:** While a resumed root recovered, `cancel` said that the run wasn't running, and the run went on to
  deploy.
- **Cause:** The control endpoint was opened only after recovery.
- **Fix:** It is opened as soon as the root holds the folder's events. A cancel or signal that comes before the core is
  remembered, and the run then starts only its `finally`.
- **Test:** `a_resume_that_is_still_starting_is_running_and_can_be_cancelled` (crates/cli/tests/service/endings.rs).
- **Cost:** `status` may show a running run with no engines.
