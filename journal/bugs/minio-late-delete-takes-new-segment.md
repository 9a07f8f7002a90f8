# minio-late-delete-takes-new-segment

Status: open
Part: 1

- **Found by** a model.
- **How it showed.** `retain` relies on If-Match when it removes, which MinIO ignores. A removal that timed out and arrives
  late takes the next file of that name, which the playlist names. Needs minio.
- **Likely cause.** MinIO 2025-01-20 accepts `If-Match` on a DELETE and ignores it (seen: 204). Nothing else guards the
  removal (read: crates/s3/src/conditional.rs:35-37, crates/storage/src/remote/outlet.rs:164-170), and nothing probes for it,
  as is done for `If-None-Match` in a state.
- **Elsewhere.** a paused root's removal after a take-over. And on any store, a next file with the same bytes has the same
  ETag.
- **Tried.** Nothing yet.
- **A fix to try.** probe the store with a wrong ETag before a name first comes again, and refuse that reuse if it ignores
  the condition. Or write a file again that a removal in doubt has taken.
- **Mind.** names that come again must go on working on MinIO when nothing fails, as in the control. Only a name whose
  removal is in doubt may be refused.
- **Test.** `checks/open-bugs/tests/minio-late-delete-takes-new-segment`, which is expected to fail.
