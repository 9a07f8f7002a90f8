# timeout-never-fires

Status: open
Part: 2

- **Found by** a model.
- **How it showed.** A command with a `timeout` is stuck, and never reads its input. While that input is empty its clock
  stands still. Here the producer waits for it, so the run hangs.
- **Likely cause.** (read) crates/commands/src/attempt/timeout.rs:59 stops the clock whenever an open input is empty.
- **Elsewhere.** not tried: one of `pipes` that the command never opens.
- **Tried.** Nothing yet.
- **A fix to try.** on Linux, let the clock run if no thread of the tree is in a `read` of that pipe or in a `poll`. A
  command with an event loop still can't be judged. A plain wall-clock limit would fail healthy commands behind slow
  producers.
- **Test.** `checks/open-bugs/tests/timeout-never-fires`, which is expected to fail.
