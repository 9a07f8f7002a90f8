# queued-take-over-takes-run-back

Status: fixed

- **Found by:** a model, testing the service and its operators' tools. A model worked on the fix.
- **How it showed:** A run that waited in a standby's queue was resumed and cancelled at its first service. The standby
  later ran it.
- **Cause:** A queued take-over had no turn that anyone could end.
- **Fix:** Its turn's name [follows from the inherited one](dead-standby-blocks-list.md), so resuming by hand ends that too.
- **Test:** `a_standby_leaves_a_queued_run_alone_once_its_first_service_has_resumed_and_cancelled_it`
  (crates/cli/tests/service/standbys.rs).
- **Cost:** Resuming a run that was taken over needs its store to answer.
