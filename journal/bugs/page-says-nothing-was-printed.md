# page-says-nothing-was-printed

Status: open
Class: A
Group: 14
Summary: The page says "Nothing was printed" of a command with `check: false` whose `stdout` went to another step.

- **Found by** a model, on 0.5.0.
- **Test.** `checks/open-bugs/tests/page-says-nothing-was-printed`, which is expected to fail. It reads the log from the API, so a fix in the page alone needs another test.
