# minio-late-delete-takes-new-segment

Status: fixed

- **Found by:** a model.
- **How it showed:** `retain` relies on If-Match when it removes, which MinIO ignores. A removal that timed out and arrives late
  takes the next file of that name, which the playlist names. Needs minio.
- **Cause:** Only `If-Match` guarded a removal, and MinIO ignores that.
- **Fix:** A removal that may yet arrive is recorded. When its name comes again, the root repeats it on the new object
  before a playlist names that, and fails by name if it takes effect. For a root that died, see
  `dead-roots-delete-takes-new-segment`.
- **Test:** `checks/cases/minio-late-delete-takes-new-segment`.
- **Cost:** Such a run can be resumed only after 30 minutes.
