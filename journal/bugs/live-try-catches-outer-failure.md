# live-try-catches-outer-failure

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A stream fails outside a `try`, and a `live` command inside reads it. The `try` catches that as its own
  failure, where its `ok` should be skipped. So its fallback runs, and a `write` that should leave no file saves the
  cut-short output. Exit 0.
- **Likely cause.** `skip_command` (crates/core/src/execution/command.rs:772-780) turns any `End::Caught(level)` of a
  followed command's input into that command's own failure, and so loses the level.
- **Elsewhere.** if the input ends in a `fail("why")`, the run's message is only "its input failed". The `fail` and its text
  aren't named, against FAIL-1.
- **Tried.** Nothing yet.
- **A fix to try.** for a level above 0, end the command's outputs with that same `End`, and report no failure of its own.
- **Test.** `checks/open-bugs/tests/live-try-catches-outer-failure`, which is expected to fail.
