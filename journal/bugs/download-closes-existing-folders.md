# download-closes-existing-folders

Status: open

- **Found by** a model, trying to break the fix of [download-opens-private-folder](download-opens-private-folder.md), which caused it.
- **How it shows.** If the service has umask 027 or 077, `submit --download` narrows the submitter's existing 755 folders to 750 or 700.
- **Cause.** A download narrows a folder to the mode that it has on the service's disk, which has the service's umask in it.
- **Tried.** Nothing was built. Under umask 077, the archive is the same for a private folder and an ordinary one, so sparing one would
  open the other. The earlier fix stays, since its bug was a leak.
- **Test.** `checks/open-bugs/tests/download-closes-existing-folders`, which is expected to fail.
