# host-drain-kills-nested-live

Status: open
Part: 1

- **Found by** a model, testing moves of `live` commands.
- **How it showed.** A drained host has both a `live` command with `restart` and its engine's parent. The command is killed with
  no SIGTERM, so its last output is missing, and the run exits with 0.
- **Promise.** SPOT-6, CMD-9.
- **Likely cause.** `stop_live_commands_in` (crates/core/src/coordinator/once.rs) skips a command that `outlives` its parent's
  move, although an engine that is itself drained keeps nothing frozen.
- **Test.** `checks/open-bugs/tests/host-drain-kills-nested-live`, which is expected to fail.
