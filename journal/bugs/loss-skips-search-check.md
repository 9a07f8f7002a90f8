# loss-skips-search-check

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** After a loss, the item that a `stop_early` search had used was dropped with its unfinished check. A
  run that must fail succeeded.
- **Cause:** That an item is needed was known only in memory. The new attempt found its readers stopped, and stopped
  too.
- **Fix:** A stream that comes from a search is wanted until it has got as far as its stopped readers had, through every
  step between. A scope's last checkpoint has its furthest reader of such an input. Going by the reader's check, and not
  its offset, made a producer replay with no fault, and an end that was only stopped short made the next item count; the
  simulator found both.
- **Test:** `the_item_that_a_search_has_used_runs_to_its_end_after_a_loss` (crates/sim/tests/stories/searching.rs).
- **Cost:** After a loss a search goes over the items since its last checkpoint again. Speed not measured.
