# hand-off-drops-nested-live-output

Status: fixed

- **Found by** a model, testing moves of `live` commands.
- **How it showed.** `hand-off` moves a block off the root, and a `live` command in it has run for 2 s on an engine of its own.
  What it prints while it stops is thrown away, and the run exits with 0.
- **Cause.** A move spared a protected `live` command on an engine further down, which was to lie dormant. That engine was
  released instead.
- **Fix.** A move stops every `live` command with `restart` in the subgraph, on whichever engine, and waits until its last
  output is saved.
- **Test.** `checks/cases/hand-off-drops-nested-live-output`.
- **Cost.** Such a command starts again when an engine above it moves, where it could sometimes thaw.
