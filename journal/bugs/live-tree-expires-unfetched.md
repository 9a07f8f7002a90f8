# live-tree-expires-unfetched

Status: fixed

- **Found by:** a model, testing the service's clients.
- **How it showed:** A served `live` command records into `write_files` without `retain`, as in docs/live.md, and is
  cancelled. Its acknowledged files are in place, but no download has them, and retention deletes the only copy. So it does
  with the saved files of a tree whose run has failed.
- **Cause:** An unfinished `write_files` counted as having shown nothing.
- **Fix:** Its acknowledged files count, for downloads and so for retention.
- **Test:** `checks/cases/live-tree-expires-unfetched`.
- **Cost:** A failed run with such files stays until they are fetched.
