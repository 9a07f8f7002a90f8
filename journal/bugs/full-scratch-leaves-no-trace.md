# full-scratch-leaves-no-trace

Status: open

- **Found by** a model, as what remains after the fix of [full-scratch-unnoticed](full-scratch-unnoticed.md).
- **How it showed.** `try` catches a command that fails for a full scratch disk, if the disk is full only between two
  looks or refuses one request whole, and the command doesn't log "No space left on device".
- **Cause.** The system keeps no record of a refused write, or of how full a disk has been.
- **Tried.** Blaming the disk whenever it could have filled was
  [half-empty-scratch-blamed](half-empty-scratch-blamed.md). The bytes that a command's tree has written don't tell
  either: they count pipes and files that were removed again, and miss `fallocate` and other users of the disk. A filter
  on system calls sees requests and not their results, and tracing forbids debuggers and `sudo`.
- **Test.** `checks/open-bugs/tests/full-scratch-leaves-no-trace`, which is expected to fail.
- **Cost.** None.
