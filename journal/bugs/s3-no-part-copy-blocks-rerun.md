# s3-no-part-copy-blocks-rerun

Status: fixed

- **Found by:** a model, testing a mock of a store without `UploadPartCopy`.
- **How it showed:** An object of over 526 MiB could never be replaced.
- **Cause:** The copy of the old object was made only in parts.
- **Fix:** If that is refused, it is copied whole.
- **Test:** `a_large_object_is_copied_whole_by_a_store_that_copies_no_part` (crates/storage/tests/remote/scripted.rs).
