# awaited-sink-defeats-stop-early

Status: fixed

- **Found by** a model.
- **How it showed.** A search with `stop_early` saves its first hit. Once a step waits for that `write`, the search no longer
  stops: it runs the commands of all its items, and the failure of one that nobody needs fails the run. An endless search
  never ends.
- **Cause.** The copy that lets the sink be acknowledged read the whole stream, and counted as a reader that needs it.
- **Fix.** A cutoff ends the stream where the program's readers stop. See [hidden readers](../hidden-readers.md). What is
  left is `copy-reads-past-varying-stop`.
- **Test.** `a_sink_that_is_waited_for_needs_only_what_it_takes` (crates/sim/tests/stories/hidden_readers.rs).
