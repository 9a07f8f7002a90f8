# copy-expires-live-staging

Status: fixed

- **Found by:** a model, testing the operator's tools.
- **How it showed:** A service on a copy of a data folder expired its copy of a failed run, and so removed the acknowledged
  bytes that the run had staged in the original folder, where it was running again.
- **Cause:** Retention removed whatever paths and uploads the journal named.
- **Fix:** It removes nothing outside the run's folder if the local state is a copy, by the test of
  [old-backup-repeats-once](old-backup-repeats-once.md).
- **Test:** `giving_up_a_copy_leaves_what_the_run_has_staged` (crates/storage/tests/local/copies.rs).
- **Cost:** A restored service leaves what its earlier failed runs have staged outside its data folder, since the original may
  still be in use.
