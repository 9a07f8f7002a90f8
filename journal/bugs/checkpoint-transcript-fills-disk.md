# checkpoint-transcript-fills-disk

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** With `checkpoint`, all that a command streams to `stdout` is also kept on its own disk, which only has
  room for its `disk`. The command's next small write fails.
- **Likely cause.** all that it prints is copied to a nameless file on the commands' own file system
  (crates/commands/src/attempt/checkpoint/mod.rs:278). Nothing bounds that, not `--spool` either, and it isn't freed when a
  write to it fails. docs/spot-machines.md doesn't mention it.
- **Elsewhere.** with no `disk`, it can fill the host's scratch disk.
- **Tried.** Nothing yet.
- **A fix to try.** keep it beside the spool, drop the parts that are saved, and give it up, with later checkpoints, before
  the disk's reserve.
- **Test.** `checks/open-bugs/tests/checkpoint-transcript-fills-disk`, which is expected to fail.
