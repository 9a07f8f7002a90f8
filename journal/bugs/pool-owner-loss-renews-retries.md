# pool-owner-loss-renews-retries

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on the fix.
- **How it showed:** A command on a pool of two or more got all its `retries` again when the pool's owner was drained, moved or lost.
- **Cause:** There a failed attempt is handed back, and only the pool counted it.
- **Fix:** It is reported to the owners above like any other, and the higher count holds.
- **Test:** The third program of `a_lost_engine_renews_no_retries` (crates/cli/tests/runs/contract/caught.rs).
- **Cost:** One more message for each such failure.
