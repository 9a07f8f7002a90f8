# linked-item-keeps-discarded-attempt

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** An item of an `each` with `after` kept its pass when the item that it names ran again and gave the
  same files.
- **Cause:** As in [after-keeps-discarded-attempt](after-keeps-discarded-attempt.md).
- **Fix:** The stamps of the results that it names are part of its key.
- **Test:** `so_is_an_item_whose_dependency_gave_the_same_files_again` (crates/sim/tests/stories/following.rs).
- **Cost:** The same.
