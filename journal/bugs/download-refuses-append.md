# download-refuses-append

Status: open

- **Found by** a model, testing the fixes of 0.2.0.
- **How it shows.** If a service with s3:// state has its data on a disk without extended attributes, a run that has an
  `append` succeeds, but none of its outputs can be downloaded: "written on another machine, or after this folder's
  backup".
- **Tried.** No fix yet.
- **Test.** `checks/open-bugs/tests/download-refuses-append`, which is expected to fail.
