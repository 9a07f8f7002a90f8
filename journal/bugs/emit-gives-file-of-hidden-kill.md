# emit-gives-file-of-hidden-kill

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** If the writer of an `emit` file is killed under `xargs`, or in a script whose EXIT trap sets the
  status, the half-written file is saved as if it were complete.
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/emit-gives-file-of-hidden-kill`, which is expected to fail.
