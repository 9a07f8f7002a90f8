# minio-hides-xldir-names

Status: fixed

- **Found by** a model, testing buckets.
- **How it showed.** On MinIO, files that `write_files` saves in a folder whose name ends in `__XLDIR__` never come back from
  `**`. Both runs exit with 0.
- **Promise.** S3-4.
- **Likely cause.** MinIO marks its own folder objects with that ending. `check_key` (crates/sinks/src/remote/unlisted.rs)
  doesn't refuse it.
- **Fix.** A run lists what it wrote. See [the rule for stores](../rule-stores.md).
- **Test.** `checks/cases/minio-hides-xldir-names`.
