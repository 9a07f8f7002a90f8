# wait-reason-outlives-orchestrator

Status: open
Class: C
Group: 14
Summary: For a while after the orchestrator has gone, a run still gives its last reason for lacking an engine, such as that every host is full.

- **Found by** a model, on 0.5.0, with [`page-says-no-run-waits`](page-says-no-run-waits.md).
- **Cause.** By reading, a root keeps the orchestrator's last word, and so does a parked run's row. No fix was tried.
- **Test.** `checks/open-bugs/tests/wait-reason-outlives-orchestrator`, which is expected to fail.
