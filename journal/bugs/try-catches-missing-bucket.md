# try-catches-missing-bucket

Status: fixed

- **Found by:** a model, reading the code.
- **How it showed:** `try` around a `read` took a misspelt bucket for a missing object, though `read_files` failed.
- **Cause:** `NoSuchBucket` counted as a missing object.
- **Fix:** It is an error of its own.
- **Test:** `a_missing_bucket_is_no_missing_object` (crates/storage/tests/remote/scripted.rs).
- **Cost:** None known.
