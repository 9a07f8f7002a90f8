# short-lived-checkpoints-unsaved

Status: open
Part: 3
Summary: A command removes each checkpoint folder within 50 ms of making it. Hardly any is saved, and nothing says so.

- **Found by** a model, fixing [quick-rotated-checkpoints-unsaved](quick-rotated-checkpoints-unsaved.md).
- **How it showed.** A command removes each checkpoint folder within 50 ms of making it. Hardly any is saved, and nothing says so.
- **Promise.** SPOT-1.
- **Likely cause.** `Chosen::take` (crates/checkpoints/src/matches.rs) counts a folder as whole only once it has rested for that
  long, since its removal may have begun.
- **Test.** `checks/open-bugs/tests/short-lived-checkpoints-unsaved`, which is expected to fail.
  A busy machine can slow the command enough to hide it.
