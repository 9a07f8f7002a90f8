# hand-off-drops-nested-live-output

Status: open
Part: 1

- **Found by** a model, testing moves of `live` commands.
- **How it showed.** `hand-off` moves a block off the root, and a `live` command in it has run for 2 s on an engine of its own.
  What it prints while it stops is thrown away, and the run exits with 0.
- **Promise.** CMD-9, LIVE-1.
- **Likely cause.** `stop_live_commands_in` (crates/core/src/coordinator/once.rs) skips a command that `outlives` the move. But
  the engines below a block that runs at its owner are released, and don't lie dormant.
- **Test.** `checks/open-bugs/tests/hand-off-drops-nested-live-output`, which is expected to fail.
