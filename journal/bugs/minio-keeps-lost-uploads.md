# minio-keeps-lost-uploads

Status: fixed

- **Found by:** a model, testing MinIO.
- **How it showed:** A lost attempt's upload stayed after a success.
- **Cause:** Uploads were listed by folder, and MinIO matches only whole keys.
- **Fix:** The journal names each key, and those in doubt are listed one by one.
- **Test:** `a_lost_upload_is_removed_from_a_store_that_lists_none_by_folder` (crates/cli/tests/runs/transfers/staging.rs).
