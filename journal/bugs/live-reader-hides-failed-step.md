# live-reader-hides-failed-step

Status: open
Part: 3
Summary: With --keep-going, a command that feeds a `live` one fails. The run's message blames the `live` command, and names neither the step that failed nor its status.

- **Found by** a model.
- **How it showed.** With --keep-going, a command that feeds a `live` one fails. The run's message blames the `live` command,
  and names neither the step that failed nor its status.
- **Likely cause.** crates/core/src/execution/command.rs:772-780 ends the run at once under the `live` command's name,
  without the failures that were kept for the end.
- **Elsewhere.** `fail(...)`, or an `each` with `keep_going`, before a `live` command.
- **Tried.** Nothing yet.
- **A fix to try.** add the failures so far to the message of any ending, and give the first as the step at fault.
- **Test.** `checks/open-bugs/tests/live-reader-hides-failed-step`, which is expected to fail.
