# approval-fails-resumed-copy

Status: fixed

- **Found by:** a model, testing the fix of `restored-queue-deploys-old-run`.
- **How it showed:** A group's run is queued in a data folder that is then copied, so it is held back. It is resumed, and waits
  for an approval. Once that is given, it fails as a copy's run again. No release had this.
- **Cause:** The hold was marked in the run's folder, which a queued run lacks.
- **Fix:** There is no mark. A run that has waited is held back only if the copy is younger than its root's last stop.
- **Test:** `a_groups_run_with_approvals_is_held_back_once_for_each_copy` (crates/cli/tests/service/restoring.rs).
- **Cost:** None.
