# restored-folder-undoes-cancel

Status: fixed

- **Found by:** a model, testing backups of a service that has its state in a bucket.
- **How it showed:** A service has `--state s3://` and no replicas. A run is cancelled before it deploys, and the data folder is
  then restored from a backup that has it as queued. The service resumes it unasked and its `once` command deploys, though the
  bucket has its ending as `cancelled`. With local state that takes `--again`.
- **Cause:** Only replicas looked in the store for an ending or a cancel that their database lacked.
- **Fix:** A service without replicas does too, for a run that was queued before it started. It notes a cancel in the store if
  that answers within 3 s. What is left is [unnoted-cancel-undone-by-restore](unnoted-cancel-undone-by-restore.md).
- **Test:** `a_restored_folder_does_not_undo_a_cancel` (crates/cli/tests/service/hindsight.rs).
- **Cost:** A write for each cancel, which waits up to 3 s for a store that is away. Up to three reads for each such run.
