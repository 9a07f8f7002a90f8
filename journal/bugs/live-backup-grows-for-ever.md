# live-backup-grows-for-ever

Status: fixed

- **Found by** a model.
- **How it showed.** With a service's state in a bucket, the backup of a run's own folder keeps every segment that `retain:`
  has removed.
- **Cause.** Nothing deleted a pack, an extent or an entry while the run lived.
- **Fix.** Unused packs go once the journal is synced, and a compaction drops a small backup's history. See [the entry](../backup-index-on-disk.md).
- **Test.** `what_retain_removes_leaves_the_backup_although_a_log_grows_beside_it`.
