# search-into-unread-file-hangs

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A search hung if its results became a large file that the next `each` didn't read to its end.
- **Cause:** That `each` passed a need on only once its item was done, and a step that has stopped reading a
  nondeterministic body is done only at the body's end.
- **Fix:** It also does so once the item's outputs have ended.
- **Test:** `the_next_item_is_needed_by_an_each_that_has_stopped_reading_its_file`
  (crates/sim/tests/stories/searching.rs).
- **Cost:** None.
