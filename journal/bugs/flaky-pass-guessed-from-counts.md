# flaky-pass-guessed-from-counts

Status: open
Class: A
Group: 12
Summary: History says that a test passed, and is flaky, if another run has as many tests and doesn't name it.

- **Found by** a model, on 0.5.0.
- **More** is in [views-across-runs](../views-across-runs.md).
- **Test.** `checks/open-bugs/tests/flaky-pass-guessed-from-counts`, which is expected to fail.
