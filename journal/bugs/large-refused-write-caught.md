# large-refused-write-caught

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** A command reserves more room than the scratch disk has, in one request. `try` takes that for its own
  failure, and the wrong verdict is saved with exit 0.
- **Likely cause.** crates/commands/src/attempt/disk.rs:13. Only the reserve is looked at. The search of the log was removed.
- **Elsewhere.** (read) a disk that fills and is tidied between two looks.
- **Tried.** Nothing yet.
- **A fix to try.** also count the system's own words for a full disk at the end of the log. For a command that says nothing,
  no fix is possible without tracing it.
- **Test.** `checks/open-bugs/tests/large-refused-write-caught`, which is expected to fail.
