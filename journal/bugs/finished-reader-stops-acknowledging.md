# finished-reader-stops-acknowledging

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on it.
- **How it shows:** The result of an `each` of commands goes to `append`, and also to a `first()` or a `take`. Nothing is
  acknowledged before the input's end, so `stdin()` or a `live` command fills the spool. `repeatable: true` avoids it.
- **Cause:** A cut needs a checkpoint of every reader at the end of one item. A reader that has stopped has none until the
  stream ends, since only that end tells which attempts it read.
- **Tried:** Nothing was built. Three designs were weighed.
  - Letting its last checkpoint agree with any later place: after a `resume` it is checked against data that has been dropped,
    which would take the `each` back below what is acknowledged.
  - Having it pass over the rest, with a checkpoint at each item's end. This looks sound, and is the one to build. But such a
    checkpoint has outputs that have ended while its step has not, which validation, restoring and going back all rule out
    today. A reader on another engine would also have to hear of items that it is no longer sent.
  - Storing the result and following it: see [recut-stream-never-acknowledged](recut-stream-never-acknowledged.md).
- **Fix:** As for that bug, where the second reader has `first` or `take`. A command that stops reading can't be told from one
  that reads everything, and holds the source back as that does.
- **Test:** `a_reader_of_an_each_that_has_finished_holds_nothing_back` (crates/cli/tests/runs/limits/endless.rs).
