# head-never-stops-fallible-input

Status: open
Part: 2
Summary: `head` has printed its two lines and exited, but the run never ends, since the endless input passes a lambda with `n + 1`.

- **Found by** a model.
- **How it showed.** `head` has printed its two lines and exited, but the run never ends, since the endless input passes a
  lambda with `n + 1`.
- **Likely cause.** crates/graph/src/expr.rs:74. Any sum could overflow, so the command needs all of its input.
- **Elsewhere.** `stdin()` or a `live` command behind `parse_json` (read).
- **Tried.** Nothing yet.
- **A fix to try.** the journal shows that a true failure past what `head` read can't be judged without timing. But what
  `range` gives has known bounds, and an input that may never end could be refused in this shape.
- **Test.** `checks/open-bugs/tests/head-never-stops-fallible-input`, which is expected to fail.
