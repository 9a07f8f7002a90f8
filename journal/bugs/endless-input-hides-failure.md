# endless-input-hides-failure

Status: fixed

- **Found by:** a model, as a tester of the fix of [retry-garbage-ends-run](retry-garbage-ends-run.md), which caused it. A
  model worked on the fix.
- **How it showed:** A step that failed on `stdin()` or `live` output never failed the run, if a command with `retries` shared
  its block or came before it in a `concat`.
- **Cause:** The step waited for the end of an attempt or an item, and none would ever come.
- **Fix:** The planner follows such sources through calls, built-ins and commands, as it does unchecked commands, as far as an
  `each` that marks where its items end. A failure on what they reach counts at once.
- **Test:** `a_failure_on_an_endless_stream_does_not_wait_for_a_retry_that_has_no_part_in_it`
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** In `concat(command, stdin())` or `stdin() | command`, a failure on what a failing attempt printed doesn't wait for the retry, as in `7c2986b`.
