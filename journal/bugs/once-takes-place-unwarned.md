# once-takes-place-unwarned

Status: open
Class: B
Group: 11
Summary: With one engine to be had, a `once` command starts on the first bytes of its input, and keeps the place that the rest of that input needs. The run ends as `no_engine`, with the command half done.

- **Found by** a model.
- **How it showed.** With one engine to be had, a `once` command starts on the first bytes of its input, and keeps the place
  that the rest of that input needs. The run ends as `no_engine`, with the command half done.
- **Likely cause.** crates/core/src/coordinator/room.rs:29 puts a claim off only if the run has already had to queue.
- **Elsewhere.** (from the journal) an input that may never end.
- **Tried.** Nothing yet.
- **A fix to try.** as for `live`: while an unfinished hand-off makes its input, start it only once the run has had a second
  engine.
- **Test.** `checks/open-bugs/tests/once-takes-place-unwarned`, which is expected to fail.
