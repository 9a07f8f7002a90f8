# shutdown-saves-cut-checkpoint

Status: fixed

- **Found by:** a model.
- **How it showed:** If a shutdown makes a tool end early with status 0, and its script then renames that output into place as a
  checkpoint, the next attempt carries on from it. The run succeeds with cut output.
- **Cause:** A checkpoint wasn't checked against the signals that its guard had got.
- **Fix:** None is taken once the guard has been signalled.
- **Test:** `one_that_follows_the_signal_of_a_shutdown_is_passed_over` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** A sound checkpoint made on a shutdown's SIGTERM is passed over too, since nothing tells the two apart. A drain
  signals only the engine, so its checkpoint is saved.
