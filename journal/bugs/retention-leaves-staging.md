# retention-leaves-staging

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** An expired failed run left its staging areas, hidden objects and open uploads.
- **Cause:** Retention read only a local journal, and removed only local paths.
- **Fix:** It keeps the run's last turn until it has discarded through the state's URL, unless the run has gone on
  elsewhere. Resuming by hand now leaves a sign of that.
- **Test:** `retention_removes_what_a_failed_run_has_staged` (crates/cli/tests/service/standbys.rs).
- **Cost:** A run that was resumed by hand, or cancelled in the queue after a resume, keeps what it has staged.
