# endless-input-pinned-by-first

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** `first()`, or a `take` on an engine, kept all later input until the spool was full.
- **Cause:** The frontier gave a reader of a block no floor, and looked only inside a scope.
- **Fix:** A step whose last checkpoint stands needs no input, and an output that this holds whole is never made again.
- **Test:** `a_reader_that_has_finished_keeps_nothing` (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** None.
