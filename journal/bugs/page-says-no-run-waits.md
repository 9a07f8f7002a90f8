# page-says-no-run-waits

Status: open
Class: A
Group: 14
Summary: Hosts says "No run waits." while the orchestrator is away, and of a run that waits for an approval inside a pool.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/page-says-no-run-waits`, which is expected to fail. It reads the API's `waiting`, so a fix in the page alone needs another test.
