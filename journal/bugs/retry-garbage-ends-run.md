# retry-garbage-ends-run

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A download with `retries` printed an error page. Its reader failed on that, and ended the run
  before the retry.
- **Cause:** A failure counted as soon as it was needed, though its input could still be taken back.
- **Fix:** A built-in or a command that fails on such an input passes over the rest of that attempt, or item, first
  (`execution/revoking.rs`). For the item of an `each`, see [retry-garbage-fails-item](retry-garbage-fails-item.md).
- **Test:** `a_step_that_fails_on_an_attempt_which_is_retried_does_not_fail_the_run`
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** A true failure is reported only when the command before it has ended.
