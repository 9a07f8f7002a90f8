# diverged-build-saved-untested

Status: open
Part: 1

- **Found by** a model, testing the comparison of a `repeatable` command with its finished attempt.
- **How it showed.** A `repeatable` build runs again and differs. A step that needs only its start has its output saved before
  the run ends as `diverged`, and the next `resume` exits with 0 and keeps that untested output.
- **Promise.** CORE-2, CORE-6.
- **Likely cause.** `withhold_if_repeated` (crates/core/src/execution/command/repeating.rs) holds output back only for `once`
  and `live` commands, not for sinks. Nothing records that a comparison failed or is still owed.
- **Test.** `checks/open-bugs/tests/diverged-build-saved-untested`, which is expected to fail.
