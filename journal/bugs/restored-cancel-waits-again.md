# restored-cancel-waits-again

Status: fixed

- **Found by:** a model, testing the fix of `restored-database-forgets-cancels`.
- **How it showed:** A run that waits for an approval is cancelled, and the replicas' database is then restored. The run is
  `waiting` again, and holds up its group until the approval's timeout, a week by default.
- **Cause:** Only a supervisor read the cancel's note, and a waiting run has none.
- **Fix:** A replica looks for the notes of waiting runs whenever it reaches the database anew.
- **Test:** `a_cancelled_run_that_waits_in_a_backup_ends_once_that_is_wholly_restored`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** A read of the bucket for each waiting run, at those times.
