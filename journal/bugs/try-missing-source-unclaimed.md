# try-missing-source-unclaimed

Status: open

- **Found by:** a model, testing files and object storage.
- **How it shows:** If a `try` reads a path that another step of the run writes, timing decides whether the run fails with "both
  reads and writes", or succeeds having found it missing.
- **Cause:** Only a source claims its path, and one that is found missing never starts.
- **Tried:** The look was made to claim its path or glob. The case passed, but a program that writes `settings` only if `try` finds
  it missing then failed with "both reads and writes". That works in `7c2986b`, so the change was undone.
  Only the graph knows whether a write depends on the look, and claims know nothing of it.
- **Test:** `checks/open-bugs/tests/try-missing-source-unclaimed`, which is expected to fail.
