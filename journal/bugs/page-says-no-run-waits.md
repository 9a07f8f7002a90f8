# page-says-no-run-waits

Status: open
Class: A
Group: 14
Summary: Hosts says "No run waits." while the orchestrator is away, and of a run that waits for an approval inside a pool.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
