# own-large-step-blocks-pinned-run

Status: open
Part: 2
Summary: A run has a `live` server on one core of a host, a step that waits for that whole host, and a later client that would end the server. The client gets no engine, though three cores stand idle, and the run hangs past its `--deadline`.

- **Found by** a model, testing the fix of `reservation-deadlocks-pinned-run`, of which this is what is left.
- **How it showed.** A run has a `live` server on one core of a host, a step that waits for that whole host, and a later client
  that would end the server. The client gets no engine, though three cores stand idle, and the run hangs past its `--deadline`.
- **Promise.** docs/orchestrator.md: "A run that holds engines, and gives none back, gets that room for an essential one".
- **Likely cause.** `make_room` in crates/orchestrator/src/scheduler/reclaim.rs leaves the waiting run out of the holders, so
  `lend_kept_room` never serves it. That also serves only essential requests, and only the earliest waiting step becomes one.
- **Test.** `checks/open-bugs/tests/own-large-step-blocks-pinned-run`, which is expected to fail.
