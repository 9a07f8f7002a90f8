# quick-restore-forgets-cancel

Status: fixed

- **How it showed.** `a_cancelled_run_that_waits_in_a_backup_ends_once_that_is_wholly_restored` failed once in the gate: the run never ended.
- **Cause,** by reading. A replica recalls cancels when its heartbeat connects anew. Another connection that found the tables missing cleared a shared name to bring that about,
  but the first to connect again put the name back. So a restore that fitted between two heartbeats was missed. Adding up a run's usage made it likelier that another connection was first.
- **Fix.** Such finds are counted, and each connection compares the count.
- **Test.** That one, unchanged. It meets the race only by chance.
