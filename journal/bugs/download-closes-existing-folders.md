# download-closes-existing-folders

Status: fixed

- **Found by:** a model, trying to break the fix of [download-opens-private-folder](download-opens-private-folder.md), which
  caused it. A model worked on the fix.
- **How it showed:** If the service had umask 027 or 077, `submit --download` narrowed the submitter's existing 755 folders.
- **Cause:** A download narrows a folder to the mode that it has on the service's disk, which had the service's umask in it.
  Under umask 077 the archive is the same for a private folder and an ordinary one, so the client couldn't spare either.
- **Fix:** A run has its submitter's umask. It is sent as a header, which earlier services ignore.
- **Test:** `a_run_has_its_submitters_umask` (crates/cli/tests/service/downloads.rs).
- **Cost:** A service's own umask no longer narrows what `submit`'s runs write.
