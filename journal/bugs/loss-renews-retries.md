# loss-renews-retries

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A lost engine or a drain gave a command all of its `retries` again.
- **Cause:** Outside a pool the count was only in the delegate's memory.
- **Fix:** A delegate tells its owner of each failure that it will retry, by the command's path, and so on up the tree. The
  counts go with the next attempt at the hand-off (`execution/retries.rs`). `resume` still gives a command all its retries,
  as it must after they have run out.
- **Test:** `a_lost_engine_renews_no_retries` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** A new message between engines, for each retry.
