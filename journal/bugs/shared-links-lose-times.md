# shared-links-lose-times

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** A symbolic link that a command gets through `shared` has lost its time, which it keeps through
  `files`.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/shared-links-lose-times`, which is expected to fail.
