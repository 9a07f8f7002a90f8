# retry-garbage-behind-each

Status: fixed

- **Found by:** a model, as a tester of the fix of [retry-garbage-fails-item](retry-garbage-fails-item.md). A model worked on it.
- **How it showed:** With an `each` between a command with `retries` and a step that fails on a failing attempt's output, the
  run ended before the retry.
- **Cause:** The failure waited only for the next end of an item, though a retry further up can take whole items back.
- **Fix:** A barrier says whether it is firm, and a failure waits for one that is (`streams/firmness.rs`). Once it waits, the
  input of the `each` runs ahead into the spool, so that a true failure doesn't wait for every item. On an endless stream a
  built-in with no checkpoint, such as `gunzip`, now passes barriers on: a failure behind it used to wait for ever.
- **Test:** `a_step_behind_an_each_that_fails_on_an_attempt_which_is_retried_does_not_fail_the_run` and the two after it
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** Such a true failure is reported only when the command has ended, and the `each` goes on meanwhile. Batches and
  credits have one more field. Speed not measured.
