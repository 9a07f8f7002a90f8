# minio-hides-xldir-names

Status: open
Part: 1
Summary: On MinIO, files that `write_files` saves in a folder whose name ends in `__XLDIR__` never come back from `**`. Both runs exit with 0.

- **Found by** a model, testing buckets.
- **How it showed.** On MinIO, files that `write_files` saves in a folder whose name ends in `__XLDIR__` never come back from
  `**`. Both runs exit with 0.
- **Promise.** S3-4.
- **Likely cause.** MinIO marks its own folder objects with that ending. `check_key` (crates/storage/src/remote/unlisted.rs)
  doesn't refuse it.
- **Test.** `checks/open-bugs/tests/minio-hides-xldir-names`, which is expected to fail.
