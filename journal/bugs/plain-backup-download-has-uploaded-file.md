# plain-backup-download-has-uploaded-file

Status: open
Part: 1

- **Found by** a model, testing its fix of `live-backup-download-lacks-files`.
- **How it showed.** A running service's data folder is backed up without extended attributes, and a run's own folder is copied
  first. Where `write_files` has since replaced an uploaded file, the restored download has the uploaded one, with exit 0.
- **Promise.** SVC-10.
- **Likely cause.** `first_lacking` in crates/storage/src/status.rs has no checksum for a tree's file, and a plain copy keeps
  neither its label nor its exact time.
- **Test.** `checks/open-bugs/tests/plain-backup-download-has-uploaded-file`, which is expected to fail.
