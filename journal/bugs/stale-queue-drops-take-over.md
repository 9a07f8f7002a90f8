# stale-queue-drops-take-over

Status: fixed

- **Found by:** a model, testing the service. A model worked on the fix.
- **How it showed:** After two faults nobody resumed a run, while its only entry said that another service had.
- **Cause:** Two services each had a row for the run, and a stale one was taken for the take-over having been done.
- **Fix:** Replicas share [one queue](../shared-queue.md), in PostgreSQL. A run has one row, and one that waits is in no
  replica's care.
- **Test:** `a_run_comes_back_to_a_replica_that_has_an_old_folder_of_it_even_as_a_copy`
  (crates/cli/tests/service/replicas.rs), and the case of this name in checks/cases.
- **Cost:** A database to run.
