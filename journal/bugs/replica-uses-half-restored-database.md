# replica-uses-half-restored-database

Status: fixed

- **Found by:** a model, testing the fix of `replica-spoils-database-restore`.
- **How it showed:** A lost database is restored with `psql` while a replica still runs, and its largest table takes some
  seconds. The replica starts on the half-loaded queue, so accepted runs end as `invalid` without running. It also adds a row
  that makes the restore fail to create a primary key.
- **Cause:** A row in `settings` was taken for a whole database.
- **Fix:** Each write, search and heartbeat first checks for the keys, which a restore makes last. Reads stop once one of
  those has failed.
- **Test:** `a_cancelled_run_that_waits_in_a_backup_ends_once_that_is_wholly_restored`
  (crates/cli/tests/service/forgotten.rs).
- **Cost:** One more round trip for a search or a heartbeat.
