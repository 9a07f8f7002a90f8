# upload-changed-file-corrupts

Status: fixed

- **Found by:** a model, testing operations. A model worked on the fix.
- **How it showed:** A file that changed its length during an upload shifted the archive, and other files went missing.
- **Cause:** The library writes a header from the size, and then copies to the file's end.
- **Fix:** Each file's identity, size and time are compared after it is packed, and a change fails the upload or download by
  name. Copying exactly the header's size was not chosen: it would send a torn file, and lose the library's handling of
  holes.
- **Test:** `a_file_that_changes_while_it_is_uploaded_is_named_and_nothing_runs` (crates/cli/tests/service/downloads.rs).
- **Cost:** A folder with a file that is always changing can't be uploaded.
