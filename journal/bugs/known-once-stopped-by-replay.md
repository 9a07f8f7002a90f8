# known-once-stopped-by-replay

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** Losing a reader's engine sent an `each` back, which killed a healthy `once` command.
- **Cause:** Only moves asked the root whether one was running.
- **Fix:** A running `each` with such commands asks for the same freeze before it goes back for a reader
  (`execution/freezing.rs`). One with a `live` command doesn't, since that might never be granted.
- **Test:** `a_reader_that_comes_back_waits_for_the_item_that_is_running_one` (crates/sim/tests/stories/only_once.rs).
- **Cost:** The reader waits until those commands have ended.
