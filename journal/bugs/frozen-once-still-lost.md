# frozen-once-still-lost

Status: open
Class: B
Group: 11
Summary: A root is killed while a `once` command runs on a full cluster. Another run is waiting for an engine, so the frozen command is killed for it at once, and the prompt `resume` fails.

- **Found by** a model.
- **How it showed.** A root is killed while a `once` command runs on a full cluster. Another run is waiting for an engine, so
  the frozen command is killed for it at once, and the prompt `resume` fails.
- **Likely cause.** crates/orchestrator/src/scheduler/dormancy.rs:211 evicts any dormant engine.
- **Elsewhere.** `live` commands (read).
- **Tried.** Nothing yet.
- **A fix to try.** spare a dormant engine with a `once` or `live` command for its two minutes, as a running one is spared.
- **Test.** `checks/open-bugs/tests/frozen-once-still-lost`, which is expected to fail.
