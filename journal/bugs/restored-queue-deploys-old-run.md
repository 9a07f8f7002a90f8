# restored-queue-deploys-old-run

Status: fixed

- **Found by:** a model.
- **How it showed:** The data folder is backed up while a group's run is queued. That run and a newer one both deploy. After a
  restore, the older one runs again, and puts its version over the newer.
- **Cause:** A copy that was recognised held back only `once` and `live` commands.
- **Fix:** In such a copy, a group's run from before it fails by name instead of getting a root, until somebody resumes it.
  The rollback of a disk's snapshot leaves no trace in the folder, so only replicas can tell that.
- **Test:** `a_groups_run_that_is_queued_in_a_backup_goes_on_only_once_it_is_resumed` (crates/cli/tests/service/restoring.rs).
- **Cost:** Those runs must also be resumed after a data folder is copied to a new disk.
