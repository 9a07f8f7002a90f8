# checkpoint-of-several-renames-cut

Status: open
Part: 1
Summary: If one checkpoint takes several renames, and the command is lost between two or there are over eight, the next attempt can repeat output.

- **Found by** a model, testing 0.3.0.
- **How it showed.** If one checkpoint takes several renames, and the command is lost between two or there are over eight,
  the next attempt can repeat output.
- **Promise.** SPOT-2.
- **Likely cause.** Nothing tells an engine which rename completes a checkpoint (`Recent::note` in
  crates/commands/src/attempt/checkpoint/recent.rs).
- **Tried.** The last eight matches are saved together, and a save waits 0.2 s for a further rename.
- **Test.** `checks/open-bugs/tests/checkpoint-of-several-renames-cut`, which is expected to fail.
