# restart-kills-dormant-engine

Status: fixed

- **Found by** a model.
- **How it showed.** A parent engine is lost while the orchestrator is down, as when they share a machine. If the run reaches
  the new orchestrator before the host of the frozen child does, that child is killed as unclaimed, and its `once` command is
  lost.
- **Cause.** The scheduler forgot that a greeting had listed an engine as spared, if the back end had yet to find it.
- **Fix.** It remembers those, and makes them runners as they are found. The greeting names their machines, for those that had
  been woken before.
- **Test.** `one_that_is_found_after_its_run_has_come_back_is_kept` (crates/orchestrator/tests/model/dormancy.rs).
- **Cost.** After a restart, a call for such an engine that never comes back is no longer refused after 3 s.
