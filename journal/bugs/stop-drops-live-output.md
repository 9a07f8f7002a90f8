# stop-drops-live-output

Status: fixed

- **Found by:** a model, as a tester. A model worked on the fix.
- **How it showed:** A timeout, another step's failure or its own threw away the last half second of a `live` command's
  output.
- **Cause:** As in [cancel-drops-live-output](cancel-drops-live-output.md).
- **Fix:** The same.
- **Test:** `so_does_the_failure_of_another_step` and `so_does_its_own_failure`
  (crates/cli/tests/runs/faults/last_output.rs).
- **Cost:** The same.
