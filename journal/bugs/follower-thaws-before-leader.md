# follower-thaws-before-leader

Status: open
Class: B
Group: 11
Summary: After a `resume`, a command may be thawed before the one that it is `after:` starts again. It then runs again.

- **Found by** a model, on 0.5.0.
- **More** is in [promise-check-558803cb](../promise-check-558803cb.md).
- **Test.** None yet.
