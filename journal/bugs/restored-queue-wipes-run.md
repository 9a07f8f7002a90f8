# restored-queue-wipes-run

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** With a `queue.db` older than `runs/`, a finished run was begun again, and its `once` command deployed
  twice.
- **Cause:** The row alone said that it was the first start, which removes any record.
- **Fix:** A first start that finds the run's folder adopts it, as after a restart.
- **Test:** `a_database_that_is_older_than_a_runs_folder_does_not_begin_the_run_again`
  (crates/cli/tests/service/interruptions.rs).
- **Cost:** None; speed not measured.
