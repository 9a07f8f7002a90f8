# frozen-once-still-lost

Status: fixed
Class: B
Group: 11

- **Found by** a model.
- **How it showed.** A root is killed while a `once` command runs on a full cluster. Another run is waiting for an engine, so
  the frozen command is killed for it at once, and the prompt `resume` fails.
- **Likely cause.** crates/orchestrator/src/scheduler/dormancy.rs:211 evicts any dormant engine.
- **Elsewhere.** `live` commands (read).
- **Fix.** A dormant engine, and its root when it spares one, say whether it has a command that may not start again. The orchestrator takes no such engine's place. The cost: another run may wait up to two minutes longer for it. See [frozen-once](../frozen-once.md).
- **Test.** `checks/cases/frozen-once-still-lost`.
