# queue-restored-in-place-repeats-once

Status: fixed

- **Found by:** a model, as a part of [unsealed-restore-repeats-once](unsealed-restore-repeats-once.md).
- **How it showed:** A backup in which a run was queued was copied over the service's data folder, and the run's `once` command started
  a second time.
- **Cause:** The `lock` that tells a copy stayed the same file.
- **Fix:** A queued run with local state and such a command has a seal, `seals/ID`, which holds its own inode and time of birth. The
  root removes it once it has made the run's state, so any restore has to make it anew, and the run then begins as a copy.
- **Test:** `a_backup_that_is_copied_over_the_data_folder_does_not_repeat_a_queued_once_command`
  (crates/cli/tests/service/restoring.rs).
- **Cost:** One small file and one sync for each such run. Speed not measured.
