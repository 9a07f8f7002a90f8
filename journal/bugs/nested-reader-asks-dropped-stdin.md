# nested-reader-asks-dropped-stdin

Status: fixed

Found by a model, checking a record against the promises.

**How it showed.** A hand-off read `stdin()` and also gave it to a hand-off of its own. After a cancel or a kill, every `resume`
ended as `over_limit`, asking for input that was dropped.

**Cause.** One reader had finished and the other had no engine yet. The outer engine then sought offset 0, as if a reader had asked
for it.

**Fix.** That seek is a guess, as in [known-stdin-asked-again](known-stdin-asked-again.md), and nothing is made again for it.

**Test.** `input_that_was_dropped_is_not_asked_for_before_a_nested_reader_has_its_engine`, in
`crates/cli/tests/runs/faults/input.rs`.

**Cost.** None known.
