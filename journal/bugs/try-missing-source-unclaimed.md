# try-missing-source-unclaimed

Status: open

- **Found by:** a model, testing files and object storage.
- **How it shows:** If a `try` reads a path that another step of the run writes, timing decides whether the run fails with "both
  reads and writes", or succeeds having found it missing.
- **Cause:** Only a source claims its path, and one that is found missing never starts.
- **Tried:** Nothing was built. A claim by the look would also refuse every program that writes a file because it is missing.
  Only the graph knows whether a write depends on the look, and claims know nothing of it.
- **Test:** `checks/open-bugs/tests/try-missing-source-unclaimed`, which is expected to fail.
