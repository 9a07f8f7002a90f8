# checkpoint-copies-count-as-disk

Status: open
Part: 3

- **Found by** a model.
- **How it showed.** The engine's links to checkpoints that the command has replaced count against its `disk`. A command that
  stays within its limit ends as `over_limit` when its link is slow.
- **Likely cause.** snapshots are linked in `folder.aside()`, which is the measured `root` unless there is a container
  (crates/commands/src/attempt/folder.rs:95, meter.rs:82). They keep checkpoints and kept files that the command has replaced
  or removed.
- **Elsewhere.** a saved snapshot stays until the next, so a kept file that the command has removed counts until then,
  however fast the link.
- **Tried.** Nothing yet.
- **A fix to try.** leave the snapshots out of the measure, and give one up if the disk runs short.
- **Test.** `checks/open-bugs/tests/checkpoint-copies-count-as-disk`, which is expected to fail.
