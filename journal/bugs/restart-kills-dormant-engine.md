# restart-kills-dormant-engine

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A parent engine is lost while the orchestrator is down, as when they share a machine. If the run reaches
  the new orchestrator before the host of the frozen child does, that child is killed as unclaimed, and its `once` command is
  lost.
- **Likely cause.** crates/orchestrator/src/scheduler/dormancy.rs:103 forgets that an engine is spared if it isn't known yet.
  scheduler/mod.rs:549 then releases it as unclaimed (read).
- **Elsewhere.** A host that is cut off from the orchestrator during a fail-over (read).
- **Tried.** Nothing yet.
- **A fix to try.** Remember the spared engines of a `hello`, and make them runners when they are found.
- **Test.** `checks/open-bugs/tests/restart-kills-dormant-engine`, which is expected to fail.
