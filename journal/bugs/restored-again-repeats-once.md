# restored-again-repeats-once

Status: fixed

- **Found by:** a model, testing backups of the service.
- **How it showed:** A backup is made while a run that was resumed with `--again` is still queued. The `once` command then runs
  and succeeds. After a restore, the stored `--again` starts it yet another time, unasked. The restored database of replicas
  does the same, if the root of that resume was lost.
- **Cause:** The names for `--again` came back with the database, which alone said whether a root had been given them.
- **Fix:** They are dropped if the store or the run's folder shows a root since the resume, or the folder was copied since.
- **Test:** `a_backup_does_not_bring_back_a_spent_again` and
  `a_backup_does_not_bring_back_an_again_that_the_store_knows_to_be_spent` (crates/cli/tests/service/hindsight.rs).
- **Cost:** A queued `--again` of a run with local state must be given anew after its data folder is copied.
