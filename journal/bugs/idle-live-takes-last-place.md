# idle-live-takes-last-place

Status: fixed

- **Found by:** a model, checking a record of runs against the promises. A model worked on it.
- **How it shows:** On `--capacity 1` a `live` command starts before any input has come, and keeps the only place from the
  step that makes it, so the run ends as `no_engine`. After a failure of that step, `resume` needs `--again`.
- **Cause:** Only a `once` command waits for its first input.
- **Tried:** A `live` one waited too, if all its piped inputs were known to end. It was undone, since a server that is stopped
  through a pipe from its own tests [never started](live-server-waits-for-its-client.md). The two programs have the same graph.
- **Weighed, not built:** To wait only if no other place is left and a hand-off upstream is unfinished. But the root can't tell a capacity
  from a place that another run has for a moment, so such a server would then wait for ever where today it works.
- **Fix:** The root finds out, by asking for one more engine, which it lets go at once (`coordinator/room.rs`). A place that another
  run has only delays the server until that is free.
- **Test:** `a_live_command_leaves_the_last_place_to_the_step_that_feeds_it` (crates/sim/tests/stories/restarting.rs).
