# checkpoint-copies-count-as-disk

Status: fixed

- **Found by:** a model.
- **How it showed:** The engine's links to checkpoints that the command has replaced count against its `disk`. A command that
  stays within its limit ends as `over_limit` when its link is slow.
- **Cause:** Snapshots were links in the folder that is measured.
- **Fix:** They are outside it, and link nothing.
- **Test:** `what_only_a_snapshot_has_takes_none_of_its_disk` (crates/cli/tests/runs/attempts/checkpoints.rs).
- **Cost:** None. A replaced checkpoint still takes its room on the file system until it is sent.
