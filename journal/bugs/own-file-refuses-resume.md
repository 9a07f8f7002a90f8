# own-file-refuses-resume

Status: open
Class: B
Group: 1
Summary: If a `try` misses a file that a command of the run then makes, no `resume` is accepted until that file is removed.

- **Found by** a model, as a tester of [the rule of one version](../rule-one-version.md).
- **Cause.** "Missing" is a version of the source, which `resume` compares. Only a sink's write is known as the run's own.
- **Tried.** Nothing yet.
- **Test.** `checks/open-bugs/tests/own-file-refuses-resume`, which is expected to fail.
