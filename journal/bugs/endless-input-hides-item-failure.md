# endless-input-hides-item-failure

Status: fixed

- **Found by:** a model, as a tester of the fix of [retry-garbage-fails-item](retry-garbage-fails-item.md), which caused it. A
  model worked on the fix.
- **How it showed:** An item that failed on `stdin()` never failed the run, if the data came through a command with `retries`
  or in a `try`, or through a plain `each` behind such a command.
- **Cause:** The fix of [endless-input-hides-failure](endless-input-hides-failure.md) took any command's output, and any
  `each`'s, to have an end or an item's end to wait for.
- **Fix:** Only an `each` whose output could differ has those. A command that reads an endless stream is endless too.
- **Test:** `a_failed_item_does_not_wait_for_a_command_that_reads_all_of_an_endless_stream`, and the last two streams of
  `a_failure_on_an_endless_stream_does_not_wait_for_a_retry_that_has_no_part_in_it` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** Behind such a command, a failure on output that is then taken back ends the run, as in `7c2986b`.
