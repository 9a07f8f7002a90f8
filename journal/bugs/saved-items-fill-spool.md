# saved-items-fill-spool

Status: fixed

- **Found by:** a model, testing the run's state. A model worked on the fix.
- **How it showed:** "Encode, save, announce" for each piece of a stream ended as `over_limit` once it had saved a
  spool's worth.
- **Cause:** Streams that were stored for items counted against the spool until the run ended.
- **Fix:** A stream that is stored whole no longer counts. It isn't removed, since a late reader or `--reuse` may need
  it, and a `once` command can't make it again.
- **Test:** `what_is_stored_for_finished_items_leaves_the_spool_free` (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** The state folder grows with these streams until the run succeeds, and only the disk limits that.
