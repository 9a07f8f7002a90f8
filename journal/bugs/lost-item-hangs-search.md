# lost-item-hangs-search

Status: fixed
Class: B
Group: 8

- **Found by** a model, in the fix of [lost-item-passes-width](lost-item-passes-width.md). No release had it.
- **How it showed.** A search with `stop_early` had found item 0, and its later items would never end. Item 0's engine was lost before its files were read, and the run
  hung, on fresh engines and on a pool. 0.5.0 finished at once.
- **Cause.** The lost item waited for a place, and later items gave way only if they stood still. A search doesn't need those to end.
- **Fix.** In a search the last one gives way after a lease, even if it works.
- **Test.** The story `a_lost_item_of_a_search_takes_the_place_of_one_that_never_ends`, which failed first.
