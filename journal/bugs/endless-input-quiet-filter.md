# endless-input-quiet-filter

Status: fixed

- **Found by:** a model, testing a record of random runs. A model worked on the fix.
- **How it showed:** An `each` whose results a filter dropped filled the spool if it had a `let` of its own.
- **Cause:** Only the `each`'s own group was committed without news for a sink, and inside a `let` that group is open.
- **Fix:** A scope's cut is committed now and then for the same reason.
- **Test:** `items_that_give_nothing_are_dropped_though_they_are_in_a_let` (crates/cli/tests/runs/limits/endless.rs).
- **Cost:** One commit for each checkpoint's worth of input. Speed not measured.
