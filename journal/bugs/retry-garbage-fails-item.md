# retry-garbage-fails-item

Status: fixed

- **Found by:** a model, as what remained after the fix of [retry-garbage-ends-run](retry-garbage-ends-run.md). A model worked
  on the fix.
- **How it showed:** An item of an `each` that failed on what a failing attempt printed ended the run before the retry.
- **Cause:** A step in an item reads nothing of that attempt, so it had nothing to hear out.
- **Fix:** It leaves its failure to the `each`, by way of any engines between. That stops its items, and passes over the rest
  of the attempt as a built-in does (`execution/revoking.rs`). An item of a `stop_early` search, one behind a command that reads all of
  an endless input, and a step that fails on a
  value that was taken early, still don't wait.
- **Test:** `an_item_that_fails_on_an_attempt_which_is_retried_does_not_fail_the_run`
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** A true failure of such an item is reported only when the command before it has ended. A new message between engines.
