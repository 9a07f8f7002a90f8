# sink-failure-drops-live-output

Status: fixed

- **Found by:** a model, as a tester of the fix of [stop-drops-live-output](stop-drops-live-output.md). A model worked on the fix.
- **How it showed:** A run ended as `over_limit`, or since another output couldn't be saved. The last half second of a `live`
  command's output was in no output and no log.
- **Cause:** Only some endings saved that output first, and the journal took nothing after a commit had failed.
- **Fix:** Every ending does. In a run that has started a `once` or `live` command, commits go on after one has failed, since
  none rests on one that wasn't answered. Those of stored streams aren't merged with an output's. That isn't done after the
  failure of a commit with S3 uploads, which the next root can take back only if it is the last.
- **Test:** `so_does_an_output_that_cannot_be_saved_or_a_value_over_its_limit` (crates/cli/tests/runs/faults/last_output.rs).
- **Cost:** Such a run ends up to `--grace` and 5 s later. Some commits that shared a sync no longer do. Speed not measured.
