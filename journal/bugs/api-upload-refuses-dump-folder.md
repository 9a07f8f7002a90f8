# api-upload-refuses-dump-folder

Status: open
Part: 3
Summary: A full archive from `tar --listed-incremental` is sent to `POST /v1/uploads`. The run is invalid, with a message that its folder is no folder.

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** A full archive from `tar --listed-incremental` is sent to `POST /v1/uploads`. The run is invalid, with a
  message that its folder is no folder.
- **Promise.** docs/service.md: an upload is "one archive of files, folders and links".
- **Likely cause.** `check_entry` (crates/service/src/archive.rs) refuses the GNU type `D`. It came with the fix for
  api-upload-alters-archive.
- **Test.** checks/open-bugs/tests/api-upload-refuses-dump-folder, which is expected to fail.
