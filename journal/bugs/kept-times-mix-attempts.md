# kept-times-mix-attempts

Status: open

- **Found by** a model, as what remains after the fix of [write-files-times-mix-attempts](write-files-times-mix-attempts.md).
- **How it shows.** After a loss, the kept files of a `repeatable` command that also has `emit` may be saved with the times of two attempts.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
