# nested-search-hangs-after-loss

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A `stop_early` search lost its engine after an item had given its result. A second search inside that item
  then failed in a `try`, and the replacement stood still for ever.
- **Cause:** The inner search asked whether its item was needed. The outer one looked only at results that were joined, and
  joined none for a reader that was ahead of it.
- **Fix:** The question also goes to a reader that is ahead, which then finds out again what it needs.
- **Test:** `a_search_that_is_lost_after_its_item_gave_its_result_hears_out_a_search_inside_that`
  (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** None.
