# restored-queue-cancel-misses-root

Status: fixed

- **Found by:** a model, testing operations.
- **How it showed:** After `queue.db` was restored, the cancel of a run that it had as queued was confirmed, but its live
  root went on.
- **Cause:** The cancel went by the row alone.
- **Fix:** A queued run that has a folder, or that may have a state in object storage from before this service started, gets
  a supervisor, which stops its root and runs `finally`.
- **Test:** `a_cancel_reaches_a_root_that_the_restored_queue_does_not_know_of` (crates/cli/tests/service/restoring.rs).
- **Cost:** Such a cancel ends only once the store answers. Speed not measured.
