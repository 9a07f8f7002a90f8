# default-queued-run-lost

Status: fixed

- **Found by:** a model, testing the service. A model worked on the fix.
- **How it showed:** An accepted run that was still queued was lost with its machine, although there was a standby.
- **Cause:** The queue was on one disk, and standbys were told only of runs that had saved something.
- **Fix:** Replicas share [one queue](../shared-queue.md), in PostgreSQL.
- **Test:** `one_replica_finishes_the_running_and_the_queued_runs_of_a_lost_one_under_their_ids_and_keys`
  (crates/cli/tests/service/replicas.rs), and the case of this name in checks/cases.
- **Cost:** A database to run.
