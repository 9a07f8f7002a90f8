# download-refuses-append

Status: fixed

- **Found by** a model, testing the fix of [restored-service-downloads-stale](restored-service-downloads-stale.md), which caused it.
- **How it showed.** If a service with s3:// state had its data on a disk without extended attributes, none of the outputs of a run with an
  `append` could be downloaded: "written on another machine, or after this folder's backup".
- **Cause.** Without a label, a file must have the size and time that were noted, and `append` notes its file while that is empty.
- **Fix.** Such a file is compared with the length and checksum of what was acknowledged. An unfinished one, which isn't sent, need only exist.
- **Test.** `an_appended_file_without_a_label_is_downloaded_if_its_content_is_right`, in `crates/cli/tests/service/restoring.rs`.
- **Cost.** On such a disk, each download reads the file once more. Speed not measured.
