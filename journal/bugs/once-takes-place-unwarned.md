# once-takes-place-unwarned

Status: fixed
Class: B
Group: 11

- **Found by** a model.
- **How it showed.** With one engine to be had, a `once` command starts on the first bytes of its input, and keeps the place
  that the rest of that input needs. The run ends as `no_engine`, with the command half done.
- **Likely cause.** crates/core/src/coordinator/room.rs:29 puts a claim off only if the run has already had to queue.
- **Elsewhere.** (from the journal) an input that may never end.
- **Fix.** As for `live`: while an unfinished hand-off makes its input, it starts only once the run has had another engine, or that input has ended. See [frozen-once](../frozen-once.md).
- **Test.** `one_leaves_the_only_place_to_the_rest_of_its_input` (crates/sim/tests/stories/frozen_once.rs).
