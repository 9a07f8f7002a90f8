# exited-once-with-job-needs-again

Status: open
Class: C
Group: 11
Summary: A `once` script has exited, its `>(...)` still runs, and another step fails. Not tried again.

- **Found by** a model, on 0.5.0.
- **More** is in [promise-check-of-the-core](../promise-check-of-the-core.md).
- **Test.** None yet.
