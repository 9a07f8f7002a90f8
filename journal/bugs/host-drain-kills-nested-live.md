# host-drain-kills-nested-live

Status: fixed

- **Found by** a model, testing moves of `live` commands.
- **How it showed.** A drained host has both a `live` command with `restart` and its engine's parent. The command is killed with
  no SIGTERM, so its last output is missing, and the run exits with 0.
- **Cause.** That of [hand-off-drops-nested-live-output](hand-off-drops-nested-live-output.md): the spared command was frozen,
  and its host then went.
- **Fix.** A move stops every `live` command with `restart` in the subgraph, on whichever engine, and waits until its last
  output is saved.
- **Test.** `checks/cases/hand-off-drops-nested-live-output`. The case with a host rested on a race, and passed once fixed.
- **Cost.** Such a command starts again when an engine above it moves, where it could sometimes thaw.
