# checkpoint-passes-to-new-run

Status: fixed
Class: A
Group: 16

- **Found by** a model, 3 of 3 times. `rm -r STATE/*` on a mounted bucket leaves that folder, and so may a rule that expires objects by age, since checkpoints can be younger than the record. The case removes the objects itself.
- **How it showed:** A new run at an `s3://` state URL carries on from the checkpoints of an earlier run there, if that run's `record/` was removed and its `.offshoot/` wasn't. It then saves the earlier run's data with exit 0. Clear the whole prefix, or use a new one.
- **Promise:** SPOT-3: a checkpoint is used only in its own run.
- **Cause:** Nothing in a checkpoint names its run. The folder is the hash of the step's path (`Execution::step_id`), and the basis has only options, path, stamps and inputs (`crates/core/src/execution/command/basis.rs`). On a disk, `folder::taken_name` refuses a folder that holds `checkpoints-1`. For a URL it looks only in the local folder, and `Mirror::create` only at `record/`.
- **Fix:** In a bucket, a run's checkpoints are in `checkpoints-1/ID`. A run from before 0.6.0 keeps its place, and so its checkpoints.
- **Test:** `checks/cases/checkpoint-passes-to-new-run`.
