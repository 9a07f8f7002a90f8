# api-upload-refuses-dump-folder

Status: fixed

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** A full archive from `tar --listed-incremental` is sent to `POST /v1/uploads`. The run is invalid, with a
  message that its folder is no folder.
- **Promise.** docs/service.md: an upload is "one archive of files, folders and links".
- **Likely cause.** `check_entry` (crates/service/src/archive.rs) refuses the GNU type `D`. It came with the fix for
  api-upload-alters-archive.
- **Fix.** It stays refused, now by its type, and the message says to pack nothing incremental. See [the rule for uploads](../rule-uploads.md).
- **Test.** `an_archives_comment_is_skipped_its_times_are_applied_and_the_rest_is_refused` (crates/cli/tests/service/uploads.rs).
