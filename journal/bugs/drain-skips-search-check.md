# drain-skips-search-check

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** `drain` or `hand-off` of a search dropped the unfinished check of the item that it had used.
- **Cause:** As in [loss-skips-search-check](loss-skips-search-check.md).
- **Fix:** The same.
- **Test:** `and_after_a_move` (crates/sim/tests/stories/searching.rs).
- **Cost:** The same.
