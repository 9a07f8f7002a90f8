# restart-kills-thawed-engine

Status: fixed

- **Found by** a model.
- **How it showed.** A command has been frozen and thawed after the loss of its parent engine, and works on. When the
  orchestrator is restarted later, and the run is back before the host, it takes that engine for unclaimed and kills it. A
  `once` command is lost.
- **Cause.** The scheduler wouldn't adopt a machine that was named after an earlier engine of the same session.
- **Fix.** It does, so the process is kept, and counts once.
- **Test.** `one_that_was_woken_outlasts_a_restart_and_counts_once` (crates/orchestrator/tests/model/dormancy.rs).
- **Cost.** None known.
