# move-of-restored-queue-repeats-once

Status: fixed

- **Found by:** a model.
- **How it showed:** A run that is queued in a restored data folder starts its `once` command only with `--again`. If that
  folder is moved to replicas, the command runs a second time unasked.
- **Cause:** A copied folder was heeded only for a run with local state, and the move gives each run a state in the bucket.
- **Fix:** Such a run keeps its seal and stays with its folder's replica, which heeds the copy.
- **Test:** `checks/cases/move-of-restored-queue-repeats-once`.
- **Cost:** Other replicas can't start that run.
