# skipped-live-hangs-reader

Status: fixed

- **Found by:** a model, with the simulator (`--seed 311183525`). A model worked on the fix.
- **How it showed:** A `live` command printed, and lost its engine. On the next its input had already failed, and the run never ended.
- **Cause:** It was skipped, since this attempt hadn't started. Its readers went on waiting for more of what it had saved.
- **Fix:** One that has acknowledged output fails, as it does if its input fails while it runs.
- **Test:** `a_lost_live_command_whose_input_has_since_failed_is_not_skipped` (crates/sim/tests/seeds.rs).
- **Cost:** None.
