# awaited-sink-defeats-stop-early

Status: open
Part: 2
Summary: A search with `stop_early` saves its first hit. Once a step waits for that `write`, the search no longer stops: it runs the commands of all its items, and the failure of one that nobody needs fails the run. An endless search never ends.

- **Found by** a model.
- **How it showed.** A search with `stop_early` saves its first hit. Once a step waits for that `write`, the search no longer
  stops: it runs the commands of all its items, and the failure of one that nobody needs fails the run. An endless search
  never ends.
- **Likely cause.** `find_needs` (crates/core/src/plan/settling.rs:98) makes every input of a step that holds a gate a goal,
  and `need_cone` (:112-121) gives it a copy. The copy reads the whole stream, and counts as a sink that needs it, though the
  `take` is just inside.
- **Elsewhere.** `exec(...) | parse_json()` with a bad line after those that are taken. And `try { hits | take(1) |
  write(...) }`, once its `ok` is printed. Also a command with `checkpoint` in the place of the sink.
- **Tried.** Nothing yet.
- **A fix to try.** stop the copy when the stream's own readers have stopped, and settle that much of it, as is done when the
  `take` is in the same `let`. Don't count the copy when tracing whether a failure is needed.
- **Test.** `checks/open-bugs/tests/awaited-sink-defeats-stop-early`, which is expected to fail.
