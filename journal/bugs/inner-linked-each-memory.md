# inner-linked-each-memory

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** The root grew with each inner `each(after:)` that had ended.
- **Cause:** Each put itself among those to wake when an output is fetched, and only such a fetch emptied that set.
- **Fix:** It leaves the set when it stops.
- **Test:** `nothing_is_kept_of_an_inner_each_that_has_ended` (crates/sim/tests/stories/linking.rs), by an assertion of
  debug builds.
- **Cost:** None.
