# lfs-excluded-files-unchecked

Status: fixed

- **Found by:** a model, testing 0.3.0.
- **How it showed:** If a repository's .lfsconfig has `fetchexclude`, damage to those LFS files in the mirror goes unseen, and
  read_git gives wrong bytes with exit 0.
- **Cause:** `git lfs fsck` heeded `fetchexclude`, which the checkout overrode.
- **Fix:** Both override it.
- **Test:** checks/cases/lfs-excluded-files-unchecked.
- **Cost:** Not measured.
