# retry-garbage-fails-item

Status: open

- **Found by** a model, as what remains after the fix of [retry-garbage-ends-run](retry-garbage-ends-run.md).
- **How it shows.** An item of an `each` that fails on what a failing attempt printed ends the run before the retry.
  Its test in `checks/open-bugs` shows it.
- **Tried.** Nothing beyond that fix.
