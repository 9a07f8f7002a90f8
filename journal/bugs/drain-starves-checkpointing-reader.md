# drain-starves-checkpointing-reader

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** A drained command's `stdin` stops at its SIGTERM, though all of it is on its machine. One that finishes
  its batch before it checkpoints blocks for its whole grace, and starts again from nothing.
- **Likely cause.** crates/commands/src/attempt/feeds.rs:49,57 stop replaying what was set aside once the attempt is
  abandoned.
- **Elsewhere.** `pipes`, and the grace after a `timeout`.
- **Tried.** Nothing yet.
- **A fix to try.** go on feeding a command with `checkpoint` until it exits.
- **Test.** `checks/open-bugs/tests/drain-starves-checkpointing-reader`, which is expected to fail.
