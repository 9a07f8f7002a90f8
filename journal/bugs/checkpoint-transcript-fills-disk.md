# checkpoint-transcript-fills-disk

Status: fixed

- **Found by:** a model.
- **How it showed:** With `checkpoint`, all that a command streams to `stdout` is also kept on its own disk, which only has room
  for its `disk`. The command's next small write fails.
- **Cause:** The transcript was on the commands' own file system, and nothing bounded it.
- **Fix:** It is on the engine's scratch disk, and is given up, with later checkpoints, before it comes near that disk's
  reserve.
- **Test:** `checks/cases/checkpoint-transcript-fills-disk`.
- **Cost:** None.
