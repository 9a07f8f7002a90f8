# item-hangs-on-unneeded-failure

Status: fixed

- **Found by** a model.
- **How it showed.** The items of an `each` take the first record of a command's output, which has a bad line further on. The
  command has ended, and nobody needs that line. The run neither ignores it nor fails: it stands still for ever.
- **Cause.** An item finished only at the end of an outer stream, which held its failure while the `each` kept it for later
  items.
- **Fix.** An item finishes where it has stopped, and the `each` waits for the end. See [hidden
  readers](../hidden-readers.md).
- **Test.** `items_that_stop_short_of_a_failure_in_an_outer_stream_finish` (crates/sim/tests/stories/hidden_readers.rs).
