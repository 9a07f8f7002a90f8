# live-input-failure-hides-fail

Status: open
Part: 3
Summary: The input of a `live` command outside any `try` ends in a `fail("why")`. The run fails, but says only "its input failed".

- **Found by** a model, reading its own fix.
- **How it showed.** The input of a `live` command outside any `try` ends in a `fail("why")`. The run fails, but says only "its
  input failed".
- **Promise.** FAIL-1.
- **Likely cause.** `skip_command` (crates/core/src/execution/command.rs) ends the run at once, and a stream's end carries no
  text.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/live-input-failure-hides-fail`, which is expected to fail.
