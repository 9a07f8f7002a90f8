# replaced-root-adds-to-reports

Status: fixed

- **Found by:** a model, with `checks/replicas`. A model worked on the fix.
- **How it showed:** A machine came back after 14 s. The logs and events of 2 of 104 runs then grew, though those had ended
  elsewhere, and one had a second `run_finished`.
- **Cause:** A replica sent what its dead root had left, behind any later root's, before it asked whether it still had the run.
- **Fix:** It sends nothing once its turn has an heir, and passes a later root's segments only for a root that never began.
  The second alone wasn't enough, since a later root may have written nothing to a series.
- **Test:** `a_replica_that_has_lost_a_run_adds_nothing_to_its_reports` (crates/cli/tests/service/reports.rs).
- **Cost:** A replaced root's unsent lines are dropped. No commit covered them. A root that wakes may still add its own
  last lines to a log that no later root has written to, until it learns that it was replaced.
