# restart-kills-thawed-engine

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A command has been frozen and thawed after the loss of its parent engine, and works on. When the
  orchestrator is restarted later, and the run is back before the host, it takes that engine for unclaimed and kills it. A
  `once` command is lost.
- **Likely cause.** A woken engine's machine has an earlier engine's name in the same session.
  crates/orchestrator/src/scheduler/mod.rs:245 (`is_of_a_run`) therefore refuses to adopt it, and :549 releases it as
  unclaimed when the host lists it (read).
- **Elsewhere.** If the host is first, the process counts twice toward the capacity and quotas, and its `exited` names the
  old engine. A standby's take-over is the same restart (both read).
- **Tried.** Nothing yet.
- **A fix to try.** Adopt a machine of the run's own session too.
- **Test.** `checks/open-bugs/tests/restart-kills-thawed-engine`, which is expected to fail.
