# resume-waits-on-open-pipe

Status: open
Part: 2
Summary: The `stdin()` of a run had ended and is saved. Its `resume` inherits an open, silent pipe, as under `ssh` or a CI runner, and waits for ever.

- **Found by** a model.
- **How it showed.** The `stdin()` of a run had ended and is saved. Its `resume` inherits an open, silent pipe, as under
  `ssh` or a CI runner, and waits for ever.
- **Likely cause.** crates/storage/src/sources/intake.rs:38. It waits whatever the first input was.
- **Elsewhere.** if the first input was a pipe, no fix is possible, since a silent pipe looks like a slow one.
- **Tried.** Not waiting for a pipe if the saved input was a regular file was weighed. But a slow pipe with another input looks
  like a silent one, so `resume` would give the old input's result with exit 0. That is worse than a wait that names itself.
- **Test.** `checks/open-bugs/tests/resume-waits-on-open-pipe`, which is expected to fail.
