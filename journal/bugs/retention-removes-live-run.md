# retention-removes-live-run

Status: fixed

- **Found by** a model, testing operations.
- **How it showed.** A failed served run that was being carried on with `offshoot resume` was deleted by retention under its live root.
- **Cause.** Retention went by the database alone.
- **Fix.** It passes over a run whose folder has a live root.
- **Test.** `a_run_that_is_being_resumed_by_hand_does_not_expire`, in `crates/cli/tests/service/interruptions.rs`.
- **Cost.** One more file is opened for each run that expires. Speed not measured.
