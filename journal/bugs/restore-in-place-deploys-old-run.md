# restore-in-place-deploys-old-run

Status: fixed

- **Found by:** a model, testing the fix of `restored-queue-deploys-old-run`.
- **How it showed:** The data folder is backed up while a group's run is running. That run and a newer one both deploy. The
  backup's queue and runs are then put back into the same folder, and the older run puts its version over the newer.
- **Cause:** Only the data folder's lock, which had stayed, and the seals of queued runs showed a copy.
- **Fix:** A local state that is younger than its run shows one too.
- **Test:** `checks/cases/restore-in-place-deploys-old-run`.
- **Cost:** After a restart of the service, a group's run that needs a new root has its journal read once more.
