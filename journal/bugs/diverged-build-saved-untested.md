# diverged-build-saved-untested

Status: fixed

- **Found by** a model, testing the comparison of a `repeatable` command with its finished attempt.
- **How it showed.** A `repeatable` build runs again and differs. A step that needs only its start has its output saved before
  the run ends as `diverged`, and the next `resume` exits with 0 and keeps that untested output.
- **Cause.** What a finished `repeatable` command gave again was held back only for `once` and `live` commands.
- **Fix.** It is held back for every reader until it has been compared. [Output that the spool can't
  hold](diverged-build-past-spool-saved.md) is left.
- **Test.** `nothing_is_saved_of_remade_output_that_differs_though_only_its_start_is_read`
  (crates/sim/tests/stories/repeating.rs).
- **Cost.** Readers no longer work alongside such a second attempt. Speed not measured.
