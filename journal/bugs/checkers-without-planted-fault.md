# checkers-without-planted-fault

Status: open
Class: D
Group: 25
Summary: `checks/promises` has no planted fault that shows that it can fail.

- **Found by** a model, on 0.5.0.
- **More** is in [promise-check-b68a742c](../promise-check-b68a742c.md).
- **Test.** None yet.
