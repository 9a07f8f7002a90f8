# minio-object-hides-folder

Status: fixed

- **Found by:** a model, testing MinIO.
- **How it showed:** A run wrote `app/main.js` beside an object `app`, and a later glob missed it. Both exited with 0.
- **Cause:** MinIO lists nothing below an object's name.
- **Fix:** A sink refuses such a key, and an object that would hide a folder.
- **Test:** `a_key_that_minio_would_not_list_or_that_would_hide_others_is_refused` (crates/cli/tests/runs/transfers/staging.rs).
- **Cost:** On MinIO, one listing for each object that is written.
