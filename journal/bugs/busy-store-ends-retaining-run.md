# busy-store-ends-retaining-run

Status: fixed

- **Found by:** a model, testing the fix of [minio-late-delete-takes-new-segment](minio-late-delete-takes-new-segment.md).
- **How it showed:** MinIO answered `SlowDown` to one removal by `retain`. When that name came again, the run removed the new
  object and failed, and asked for a wait of 30 minutes. No release has this bug.
- **Cause:** Every removal that was repeated counted as one that may arrive late.
- **Fix:** A try doesn't count if it got no connection, a 429, or a 503 with an error code of S3.
- **Test:** `checks/cases/minio-late-delete-takes-new-segment`, for the 503.
- **Cost:** None known.
