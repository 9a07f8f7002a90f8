# restart-mixes-warm-dormant-engines

Status: fixed

- **Found by** a model.
- **How it showed.** Two teams' runs work on engines that were warm. The machine with their roots and the orchestrator
  restarts. The new orchestrator files both dormant engines under one of the runs, so the other can't wake its own, and its
  frozen `once` command is lost.
- **Cause.** A run's id was kept with the session of its dormant engine's machine, which all warm machines share.
- **Fix.** The id is kept with each runner.
- **Test.** `those_that_were_warm_stay_with_their_own_runs_after_a_restart` (crates/orchestrator/tests/model/dormancy.rs).
- **Cost.** After a restart, an earlier root's engine that falls dormant only after its run has ended stays until it expires
  or its place is needed.
