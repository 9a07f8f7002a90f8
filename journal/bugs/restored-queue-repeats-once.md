# restored-queue-repeats-once

Status: fixed

- **Found by:** a model, testing the operator's tools.
- **How it showed:** A service was restored from a backup in which a run was queued, and started its `once` command a second
  time.
- **Cause:** A run is sealed only when it begins.
- **Fix:** A run with local state that was accepted before the data folder's `lock` was born begins as a copy.
- **Test:** `a_run_that_is_queued_in_a_backup_does_not_repeat_its_once_command` (crates/cli/tests/service/restoring.rs).
- **Cost:** After a data folder has moved to another file system, its queued runs need `--again` for such commands although
  nothing ran.
