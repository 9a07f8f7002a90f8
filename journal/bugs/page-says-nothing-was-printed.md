# page-says-nothing-was-printed

Status: open
Class: A
Group: 14
Summary: The page says "Nothing was printed" of a command with `check: false` whose `stdout` went to another step.

- **Found by** a model, on 0.5.0.
- **Test.** None yet.
