# restored-queue-forgets-resume

Status: fixed

- **Found by:** a model, reading the fix of `restored-queue-cancel-misses-root`. A model fixed it.
- **How it showed:** A backup had a run as queued for a resume, which had begun since. After the restore, its cancel was confirmed
  while its root went on. Without a cancel, it used up its resumes on the live root's lock, and was shown as `failed`.
- **Cause:** Only a run in its first turn was suspected of having a root that its row doesn't know of.
- **Fix:** In any turn, a live root is adopted, and a cancel gets a supervisor if a root has started since the run was queued.
- **Test:** crates/cli/tests/service/old_backups.rs.
- **Cost:** None; speed not measured. A run that the backup has as ended is still shown so, until it is resumed.
