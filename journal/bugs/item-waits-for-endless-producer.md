# item-waits-for-endless-producer

Status: fixed

- **Found by** a model.
- **How it showed.** Each item takes only the first line of what an unchecked server prints. The server is never stopped, so
  no item finishes and the run hangs.
- **Cause.** That of `item-hangs-on-unneeded-failure`.
- **Fix.** The same. The server is stopped after the last item. See [hidden readers](../hidden-readers.md).
- **Limit.** The server also needs a reader outside the `each`, which may have no items. Without one the compiler refuses the
  program, as 0.4.0's did. The old case showed only that refusal, and with such a reader it hung.
- **Test.** `items_finish_while_the_server_that_they_have_read_from_runs_on` (crates/sim/tests/stories/hidden_readers.rs).
