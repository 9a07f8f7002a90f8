# once-success-called-stopped

Status: fixed

- **Found by:** a model, testing others' leads. A model worked on the fix.
- **How it showed:** A `once` command that had exited with 0 was recorded as stopped, since another step failed while
  its files were collected. `resume` said that it hadn't succeeded.
- **Cause:** As in [cancel-drops-live-output](cancel-drops-live-output.md).
- **Fix:** The same: the signal doesn't touch a command whose process has exited. The refusal now says only what is
  known, that no success was saved.
- **Test:** `a_once_command_that_has_exited_is_saved_though_the_run_fails_meanwhile`
  (crates/cli/tests/runs/faults/last_output.rs).
- **Cost:** The same. Outputs that take longer than that to store are still lost.
