# once-reads-output-before-check

Status: fixed

- **Found by** a model.
- **How it showed.** A `repeatable` command's 23 MB of statements pass their test. The run fails later, a tool changes, and
  `resume` makes them again.
- **Cause.** Each reader was judged alone. One at the start of the stream agreed at once, and was fed.
- **Fix.** When a finished `repeatable` command runs again, output that leads to a `once` or `live` command is withheld until
  all of it has been compared.
- **Test.** `a_repeatable_command_that_runs_again_is_compared_by_its_output_and_not_by_its_log`
  (crates/cli/tests/runs/faults/resume.rs).
- **Cost.** Such output is read only when it is whole. If it is larger than `--spool`, the run ends as `over_limit`.
