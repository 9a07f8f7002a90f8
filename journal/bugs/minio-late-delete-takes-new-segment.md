# minio-late-delete-takes-new-segment

Status: fixed

- **Found by:** a model.
- **How it showed:** `retain` relies on If-Match when it removes, which MinIO ignores. A removal that timed out and arrives late
  takes the next file of that name, which the playlist names. Needs minio.
- **Cause:** Only `If-Match` guarded a removal, and MinIO ignores that.
- **Fix:** A removal that may yet arrive is recorded. Its name is never used again. See [the rule for stores](../rule-stores.md).
- **Test:** `checks/cases/minio-late-delete-takes-new-segment`.
- **Cost:** A run whose names come again then fails for good.
