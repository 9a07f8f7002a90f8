# item-files-wait-for-append

Status: fixed

- **Found by:** a model, reading the code. A model worked on the fix.
- **How it showed:** Items that each saved a file and gave its digest to an `append` showed nothing until the last had
  ended.
- **Cause:** The item's sink was in the group of its result, so it waited in the `each`, which has no checkpoint while
  one does.
- **Fix:** Such an item has its result settled before it finishes, if that is few bytes for its work. The same commit
  acknowledges the sink.
- **Test:** `an_items_file_appears_although_its_digest_goes_to_a_list_that_grows`
  (crates/sim/tests/stories/only_once.rs).
- **Cost:** One commit for each such item, during which it keeps its place. Speed not measured.
