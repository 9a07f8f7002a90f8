# api-upload-misreads-pax

Status: open
Part: 1
Summary: An archive from GNU tar with a global pax header is sent to `POST /v1/uploads`. The run finds a folder `tmp` that was never packed, and succeeds.

- **Found by** an independent tester of the fixes to uploads, downloads and layers.
- **How it showed.** An archive from GNU tar with a global pax header is sent to `POST /v1/uploads`. The run finds a folder
  `tmp` that was never packed, and succeeds.
- **Promise.** SVC-9.
- **Likely cause.** `unpack_entry` (crates/service/src/archive.rs) makes the folders above the stand-in name of a global
  header. It also ignores pax times and ACLs: a file of 1960 arrives as of 1970, and one of mode 600 with an ACL as 660.
- **Test.** checks/open-bugs/tests/api-upload-misreads-pax, which is expected to fail.
