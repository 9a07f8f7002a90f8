# untaken-branch-kills-unchecked-command

Status: fixed

- **Found by:** a model.
- **How it showed:** A `check: false` test run whose log is saved only `if verbose` doesn't run when that is false, though it does
  run if nothing names its log. The run succeeds, with no report.
- **Cause:** To an engine, a reader that never starts looks like one that has stopped.
- **Fix:** The compiler finds what could stop each such command. With nothing, or with `reports`, it is never stopped. If all that
  could may go unstarted, the program is refused.
- **Test:** `a_reader_that_never_starts_stops_no_unchecked_command` (crates/cli/tests/runs/meanings/gates.rs).
- **Cost:** A new refusal, which spares stored runs.
