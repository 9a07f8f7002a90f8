# api-upload-misreads-pax

Status: fixed

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** An archive from GNU tar with a global pax header is sent to `POST /v1/uploads`. The run finds a folder
  `tmp` that was never packed, and succeeds.
- **Promise.** SVC-9.
- **Likely cause.** `unpack_entry` (crates/service/src/archive.rs) makes the folders above the stand-in name of a global
  header. It also ignores pax times and ACLs: a file of 1960 arrives as of 1970, and one of mode 600 with an ACL as 660.
- **Fix.** The API takes a fixed list of entry types and pax keys. See [the rule for uploads](../rule-uploads.md).
- **Test.** `an_archives_comment_is_skipped_its_times_are_applied_and_the_rest_is_refused` (crates/cli/tests/service/uploads.rs).
