# once-starts-before-comparison

Status: open
Class: B
Group: 11
Summary: Behind `stdin()`, a `once` reader of a remade `repeatable` build was spent before the run ended as `diverged`. Not tried again.

- **Found by** a model, on 0.5.0.
- **More** is in [promise-check-f1d47666](../promise-check-f1d47666.md).
- **Test.** None yet.
