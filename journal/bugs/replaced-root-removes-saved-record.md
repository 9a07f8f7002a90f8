# replaced-root-removes-saved-record

Status: fixed

- **Found by:** a model, reading the fix of [s3-removed-state-revives-root](s3-removed-state-revives-root.md).
- **How it showed:** A replaced root that wakes may remove an object of its `s3://` state that its successor needs (from
  reading, not yet shown).
- **Cause:** `Mirror::save` removed its new object whenever the one before was no longer its own.
- **Fix:** It leaves the object if a fence follows it, and its own fence is still in the series.
- **Test:** `a_replaced_root_leaves_the_record_that_its_successor_has_read` (crates/storage/tests/remote/scripted.rs).
- **Cost:** Two more requests, for a replaced root only.
