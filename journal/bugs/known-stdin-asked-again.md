# known-stdin-asked-again

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** With few places and a small spool, one lost engine made a step ask for a part of `stdin()` that was dropped.
- **Cause:** To free a place, an engine takes in a stream for a reader that isn't running, or had it straight from its producer, and
  guesses that it starts at 0. A repeatable producer went all the way back for that guess, so no loss was needed.
- **Fix:** Nothing that comes from `stdin()` or a `live` command is made again for a guess. It starts with what the producer
  still has, or where a reader last asked.
- **Test:** `input_that_was_dropped_is_not_asked_for_on_behalf_of_a_reader_that_waits` (crates/cli/tests/runs/faults/input.rs).
- **Cost:** The producer may have to come back once for the part before.
