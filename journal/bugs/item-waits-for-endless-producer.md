# item-waits-for-endless-producer

Status: open
Part: 2
Summary: Each item takes only the first line of what an unchecked server prints. The server is never stopped, so no item finishes and the run hangs.

- **Found by** a model.
- **How it showed.** Each item takes only the first line of what an unchecked server prints. The server is never stopped, so
  no item finishes and the run hangs.
- **Likely cause.** not traced. An item must see how an unrepeatable outer stream ends (`witness`,
  crates/core/src/execution/each/joining.rs:251, read), and the `each` keeps that stream open for later items.
- **Elsewhere.** none tried.
- **Tried.** Nothing yet.
- **A fix to try.** let an item finish on the stamp of the attempt that it read, and stop the producer after the last item.
  At least name the wait in the log, as is done for a sink's result.
- **Test.** `checks/open-bugs/tests/item-waits-for-endless-producer`, which is expected to fail.
