# take-over-forgets-key

Status: fixed

- **Found by:** a model, testing the service. A model worked on the fix.
- **How it showed:** After a take-over, the same `--key` started a second run, and a `once` command ran twice.
- **Cause:** The lists that standbys read had no keys.
- **Fix:** Replicas share [one queue](../shared-queue.md), in PostgreSQL. A run keeps its row.
- **Test:** `one_replica_finishes_the_running_and_the_queued_runs_of_a_lost_one_under_their_ids_and_keys`
  (crates/cli/tests/service/replicas.rs), and the case of this name in checks/cases.
- **Cost:** A database to run.
